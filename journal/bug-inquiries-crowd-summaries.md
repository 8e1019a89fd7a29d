# inquiries-crowd-summaries: after a restart of the whole mesh, sound segments on very thin links became `lossy`

**State:** open.
**Known issue:** If many routers restart just after an accusation, on full links of about 60 kbit/s, the copies with which they all resume the inquiry can get sound segments called `lossy`.

**How it showed.** Random seed 8100094: twelve routers with k = 3 restart at the first accusation, and a customer then surges. 32 sound segments become `lossy`. That happens on 18 of 20 seeds, and at `3b1411c` on none of 10.

**Cause.** Two fixes meet. Since [restart-ends-the-inquiry](bug-restart-ends-the-inquiry.md), every ingress whose routes crossed the accused link sends copies on many new routes, and each new segment needs summaries.
Since [control-before-data](bug-control-before-data.md), those get a quarter of a full link, and so come too late, as in [starved-summaries](bug-starved-summaries.md). Without either fix, none of 8 seeds fails.
Both stay: without them an attacker gets its victim back, or blacks out a link.

**Tried.**

| change | seeds that fail | why it was not taken |
|---|---|---|
| copies go only through the accused routers | 15 of 20 | too little |
| a repeated summary replaces the one that still waits | 7 of 8 | too little |
| both | 9 of 20 | the control of `JunkSummaries` then calls a sound router `congested` |
| one egress is examined for each accusation | 4 of 8 | it need not be the victim's |
| summaries and traces get half of a link | 0 of 8 | with reports, an attacker could then take three quarters of it. Not run on anything else |

The lead: only an ingress that was harmed should send copies. It would have to write that down before its trace begins, as it may be killed before the answer comes.

**Test.** `tests/sim/regressions/inquiries-crowd-summaries.yaml` is expected to fail.
