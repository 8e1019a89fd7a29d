# slower-than-delta: routers far apart seal different sets for one epoch

**State:** partly fixed.
**Known issue:** If a record takes over 3 s to cross the mesh, and longer than the delays that links had when they came up, connected routers can seal different excluded sets for a few epochs; and where the map makes a crossing look longer than 2 s, one compromised router can stop the sealing by making a record every few seconds.

**How it showed.** With no attacker, on a chain of 30 routers and links of 300 ms, the far end sealed epochs without a verdict that was still on its way.

**Cause.** A router seals an epoch 3 s after it began, with the records that it has.

**Fix.** Each advertisement gives the delay of the router's slowest link. A router works out from its map how long a flood takes to the farthest router. If that is over 2 s, it seals nothing after storing a record until the record has had that long.
A link counts with the lesser of its two ends' delays, and at most 0.75 s, so one liar adds no more than its own links could.

**Why the rest cannot be fixed.** The map does not show a link that has become slow since, nor a path that only a liar makes look short. Until a slow record comes, a router sees just what it would see if the record had never been made, or if it had been cut off from the record's author. In that case it must go on sealing. So it seals here too. Any longer wait has a slower network that beats it, and a partition can only be defined by that wait.

**Test.** `RoutersThatARecordTakesNineSecondsToReach.SealTheSameSets` had 3 to 5 epochs in dispute. `RoutersWhoseLinksHaveBecomeThatSlow.SealTheSameSets` and `ABusyAuthorInAMeshThatLooksSlow.*` are expected to fail.

**Cost.** About 2 bytes in an advertisement, and one search of the map in each second in which it has changed. So slow a mesh seals nothing while records come more often than they cross it.

**Second reader.** A tester ran the first case on 30 real processes, and it held. But the wait follows every record, even a timely one or a deferred source's, and a fast link counts as slow if both its ends have a slow one.
On a line of eight with a site 300 ms from each, which a record crosses in 0.62 s, one router under `visit` left the outer routers 6 epochs in 70 s; they had 64 before the fix, and 58 with the sites near.
That is not mended, nor tried: a record could spoil the further epochs in its source's name, so that deferral applies. The fix stays, as a split epoch is worse than none.
