# ended-blame-has-gaps: a new router can omit or misdate a conviction that has ended

**State:** not reached.
**Known issue:** A router that is new or has lost its disk learns ended convictions from its neighbours. Until they have come, `tally explain` tells of none, with status 0 and no warning. It never learns one that only lapsed, and one liar can choose the dates. In a mesh of over 64 routers `explain` asks only a few, which may all be new.

**How it showed.** A tester played what [new-disk-forgets-ended-convictions](../fixed/new-disk-forgets-ended-convictions.md) had left.

| gap | seen |
|---|---|
| The history is still coming | On real routers, for 2 s after a new disk. A mesh that grew from 4 routers to 70 answered wrongly for 4 to 7 s as a tree, and for 36 s as a line. With 640 pardons it would take some 30 s for each hop |
| A conviction only lapsed, by a witness's pardon | In the simulator, a new disk never tells of it |
| The dates are one sender's word | In the simulator, a liar that sends first dates a conviction to 1970. The router keeps that, and passes it on |
| Too few neighbours hold it | What [liars could make up](../fixed/liar-rewrites-ended-blame.md) needs more than `f` senders, so it does not reach a leaf, or go down a line of new routers |
| A dead key convicts itself | By reading: whoever holds a replaced key can sign figures that do not add up, and one liar can then have all routers tell that this key was convicted |

**Cause.** No router says whether its history of ended blame is whole, so `explain` takes what a router has not heard for what did not happen. Dates are not signed.

**Weighed, and not built.** A digest of the ended blame in the status would let `explain` ask routers that differ, and warn. Dates could be the median of the neighbours'.

**Test.** `AConvictionThatEnds.IsToldByANewDiskOnceThatSaysItIsRunning`, `IsToldByANewDiskIfItOnlyLapsed` and `IsNotDatedByOneLiar` are expected to fail.
