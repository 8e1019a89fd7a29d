# slower-than-delta: routers far apart seal different sets for one epoch

**State:** impossible.
**Known issue:** If a record takes over 3 s to cross the mesh, connected routers can seal different excluded sets for a few epochs.

**How it showed.** With no attacker, on a chain of 30 routers and links of 300 ms, the far end sealed epochs without a verdict that was still on its way.

**Cause.** A router seals an epoch 3 s after it began, with the records that it has.

**Why no fix is possible.** Until a slow record comes, a router sees just what it would see if the record had never been made, or if it had been cut off from the record's author. In that case it must go on sealing. So it seals here too. Any longer wait has a slower network that beats it, and a partition can only be defined by that wait. A setting for the wait would move the limit; that is not built.

**Test.** `RoutersThatARecordTakesNineSecondsToReach.SealTheSameSets` is expected to fail. On seeds 1 to 6, 3 to 5 epochs are in dispute. Its scenario is `tests/hostile/open/slower-than-delta.yaml`.
