# slower-than-delta: routers far apart sealed different sets for one epoch

**State:** fixed.

**How it showed.** With no attacker, on a chain of 30 routers and links of 300 ms, the far end sealed epochs without a verdict that was still on its way.

**Cause.** A router sealed an epoch 3 s after it began, with the records that it had.

**Fix.** It [seals 20 s after](../../decisions/seal-wait.md), and the test of lateness is as before. Routers that a record takes longer than that to pass between count as partitioned: any wait has a slower network that beats it. One that then gets the record logs `superseded`.

**Tried first.** Each router worked out from the advertised delays how long a flood takes, and records were late sooner by the excess over 3 s. That held on slow maps, but not in the first seconds after links had turned slow, as the news of that travels no faster than the record.
To allow 0.75 s for every hop that way made a line of 24 routers with a verdict every 10 s seal 0 epochs of 70. The rest was then called impossible. That was wrong: the trial made records late, where it had only to wait.

**Test.** `RoutersWhoseLinksTurnThatSlowJustBeforeARecord.SealTheSameSets` was an expected failure, and now also holds on a line that takes 18 s to cross. `RoutersThatARecordTakesLongerThanTheWaitToReach.*` shows the limit.
`model/epochs.pml` holds with a wait of a crossing or more, and fails with a tick less.

**Cost.** See [the design's page](../../decisions/seal-wait.md#cost).

**The argument, checked.** That a delay beyond the wait is a partition stands. Until the record comes, the router has the inputs of one that is cut off from its author for good, and promise 18 has that one seal. `RoutersThatARecordTakesLongerThanTheWaitToReach.*` asserts that each disputed seal is logged as `superseded`.
