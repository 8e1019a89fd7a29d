# late-verdicts: a verdict comes after more than a minute

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A dropper that pleads overflow on a segment of a few packets a second is excluded later than 60 s, or never; so may be one on a thin segment while a link failure wipes out what it has dropped so far.

**How it showed.** In random runs: seeds 2003929 and 2010777 (a restart), 2011703 and 2012661 (thin segments), and `seed-5000426` on 6 of 64 other seeds. 5550113 and 8101054 were not traced.

**Cause.** A judge that restarts has lost its counts, and begins again: up to 8 s blind, 20 s of saving up a thin segment's summary, 4 s of delay and 15 s of questions. On a thin segment, 2% fits within 1%, 4 packets and the burst.

**Fix.** A thin segment does not save up its first summary after a restart, which gains 15 s. Nor does it after more than normal overflow, and 4 packets or fewer no longer use the burst.

**What is left.** A judge that restarts just before its verdict needs 30 s more. To keep its counts it would have to write each interval of each segment to disk.
And 3% of 5 packets a second is within the 4 packets that overflow may always explain. A correct router that has dropped so few never calls itself `congested`, so to debit them would exclude sound segments.

**After a pardon.** `seed-16002324` gave a verdict after 62 s at 60a45a03, on a segment of 40 packets a second. A pardon at 17 s cancelled the account, and the credit for the outage that came with it covered all that was lost from 20 to 25 s.
The next interval was quiet, so the judge saved up 30 to 50 s in one summary. That came at 54 s, and four objections took 10 s more. Counted from the pardon the verdict took 47 s.
It is not new, nor worse: of 160 other seeds 12 were late at 077908e and 6 at 0fbbdba6, with medians of 45 and 43 s. Five of those six end in the same objections, four of them after a saved-up summary. The sixth got no verdict in the run's 80 s, and why was not found.
With the pardon taken out of the scenario 5 of the 160 are late. One of those is a saved-up summary with a link failure in it, and four were not traced.

**Tried.** Not to save up while a segment has credit for an outage: 8 of the 160 were late, so it is not kept. And a pardon must cancel debits, or the repaired router would be condemned for its past.

Never to save up a thin segment's summaries, so that a restart has less to wipe out. With a restart at each of 13 times the latest verdict came after 50 s in place of 65, and the pardoned dropper's after 52 s in place of 64. The one at five packets a second still took 86 s.
But thin segments then send up to four times the summaries, and two pinned scenarios broke: `seed-91970` called a sound segment `lossy`, and `misrouted-by-a-pair` did not exclude its pair in time. Three that starve a stream no longer did.

To leave the 4 packets out of normal loss. The dropper at five packets a second was still late, with 66 s at worst in place of 86, and `seed-618561174` starved a stream, while two others no longer did.
Neither is kept, and the scenarios that changed were not traced. To write the counts to disk was not built: both ends would have to, and what came after the last write would still be lost.

**Test.** `ADropperWhoseJudgeRestarts`: with a restart 25 s into the attack the verdict came after 70 s, and now after 55 s. Its case with a restart after 34 s is expected to fail.
So is `ADropperThatPleadsOverflowOnAThinSegment`: the verdict comes after 38 to 86 s, and late on four seeds of eight, where it was six. So is `ADropperThatIsPardonedBeforeItsVerdict`: 64 s at worst, and 39 s without the pardon. Their scenarios are `tests/hostile/open/late-verdicts*.yaml`.

**Cost.** One more summary for each thin segment after a restart, unless the router lags.

**Second reader.** A tester restarted real judges of thin segments, with and without overload, and neither the earlier summaries nor the rule for a few packets gave a false verdict. The times to a verdict were not measured again.

A tester ran `ADropperThatIsPardonedBeforeItsVerdict`. It is an addition that loosens nothing, and has a control without the pardon.

**In random runs.** In seed 91002808 a dropper that says it is `congested` is left by most of its traffic, takes 30% of the rest, at most 6 packets of a segment in 10 s, and is never excluded (2 seeds of 6).
In seed 91003216 an attacker holds 5% of a stream until it expires, frames its neighbours and invents packets, and is pardoned 13 s later. Its verdict comes after 67 to 72 s on 6 seeds of 6, and after 27 to 32 s without the pardon.
On its own seed that is 58 s after the pardon, and it holds if either the framing or the inventing is left out. Why the second verdict takes twice as long as a first was not found, and no fix was tried. `seed-91003216` is expected to fail.

## A watchlist

**Fix.** A thin segment [does not save up](../../decisions/patient-attackers.md#the-watchlist) after the pardon of an inner router, or after a trace along it went unanswered.
The silent dropper's verdict comes within 50 s wherever the restart falls, of seven times that were tried, where it took up to 65 s. The pardoned one's takes at most 49 s on eight seeds, where it took 64 s. Both tests have lost their marks.
`seed-91003216` holds on its own seed and on 1 to 57, of which 52 failed, and has lost its line.
The dropper at five packets a second is as late as before.
