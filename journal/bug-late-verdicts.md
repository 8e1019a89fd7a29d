# late-verdicts: a verdict comes after more than a minute

**State:** open.
**Known issue:** A silent dropper is excluded later than 60 s if the router that judges it restarts meanwhile, and so is one that pleads overflow on a segment of a few packets a second.

**How it showed.** In random runs: seeds 2003929 and 2010777 (a restart), 2011703 and 2012661 (thin segments), and `seed-5000426` on 6 of 64 other seeds. 5550113 and 8101054 were not traced.

**Cause.** A judge that restarts has lost its counts, and begins again: up to 8 s blind, 20 s of saving up a thin segment's summary, 4 s of delay and 15 s of questions. On a thin segment, 2% fits within 1%, 4 packets and the burst.

**Tried.** In an experiment, a thin segment did not save up its first summary after a restart, and [a backstop](bug-every-allowance.md) judged raw loss. The first four seeds then held. It is not kept, for the backstop's cost. The first half alone is the lead, though a judge that restarts later would still be late.

**Test.** `ADropperWhoseJudgeRestarts.IsExcludedWithinAMinute` is expected to fail. On seeds 1 to 6, the verdict comes after 74 to 75 s. So is `ADropperThatPleadsOverflowOnAThinSegment`: 3% of 5 packets a second is excluded after 52 to 96 s, and late on six seeds of eight. Their scenarios are `tests/hostile/open/late-verdicts*.yaml`.
