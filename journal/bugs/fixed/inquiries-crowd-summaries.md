# inquiries-crowd-summaries: after a restart of the whole mesh, sound segments on very thin links became `lossy`

**State:** fixed.

**How it showed.** Random seed 8100094: twelve routers with k = 3 restart at the first accusation, and a customer then surges. 32 sound segments become `lossy`. That happens on 18 of 20 seeds, and at `3b1411c` on none of 10.

**Cause.** Two fixes meet. Since [restart-ends-the-inquiry](../open/restart-ends-the-inquiry.md), every ingress whose routes crossed the accused link sends copies on many new routes, and each new segment needs summaries.
Since [control-before-data](control-before-data.md), those get a quarter of a full link, and so come too late, as in [starved-summaries](starved-summaries.md). Without either fix, none of 8 seeds fails.
Both stay: without them an attacker gets its victim back, or blacks out a link.

**Fix.** Summaries may also use what reports leave of their own quarter of a link. So control still takes half at most, and traces a quarter.
To send fewer copies, or to let a repeated summary replace the one that waits, had helped too little.

**Test.** `tests/sim/regressions/inquiries-crowd-summaries.yaml` passed with the fix, though 5 seeds of 24 still failed one check or another. Then [the filters for altered packets](alter-unsummed.md) made summaries larger, and 14 of 24 fail.
Those stay, as alteration went unseen on links of any size. It now holds on its own seed by luck (6 of 10 others fail), so a copy with seed 3 is expected to fail.

**Cost.** Junk summaries alone can take half of a link of under 1.3 Mbit/s, where they took a quarter.

**Second reader.** A tester read the change, and overfilled links of 0.2 and 1 Mbit/s between real routers: nothing became `lossy`. The restart of a whole mesh was not repeated on real routers.

Since shunning changed its routes, the scenario holds on its own seed. That is no fix: `OnEverySeed.InquiriesLeaveRoomForSummaries` is now the expected failure.

Since later fixes shifted its timing, the scenario fails on its own seed again, and that too is in `tests/sim/expected-failures.txt`.
Its pinned run with seed 3 has two marks. A tester took each away in turn, and added a third that holds, and the test failed each time. Neither mark has a ceiling, so that run no longer guards how long a stream may starve.

Those three tests are now one [count over seeds](../../decisions/seeds.md), with seed 3 among them.

## The fix

[An advertised backlog explains the silence](../../decisions/summary-backlogs.md), and a summary that has waited until its first interval is forgotten is not judged. The scenario has lost this bug's line. Its streams can still [starve](../open/starving-streams.md).
