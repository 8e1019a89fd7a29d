# old-disk-lifts: a router that is restored from a backup lifts its own newer verdict at every router

**State:** partly fixed; the rest is impossible.
**Known issue:** A router with an old or empty disk can still lift or overwrite its own newer `lossy` or `unstable` verdict everywhere, if only a cut-off minority of the mesh holds that verdict, if the router stays cut off from it for 10 minutes, or if it was given behind a cut or within 4 s of an earlier start.

**How it showed.** A tester backed up z while its first slot held a passing `unstable`. Later z put `lossy:q3:z` into that slot. z and a neighbour were restored, and for 4 s reached only each other.
When the cut healed, every router readmitted `lossy:q3:z`, 5.5 s after it was given.

**Cause.** A version of a slot that is signed now outranks all earlier ones, seen or not. z ended the backup's stale probation as soon as it could forward, though it knew that it had not caught up. A new verdict from an empty disk overwrote the first slot likewise.

**Fix.** A router that is not level (its state is `catching_up`) lifts nothing and dates nothing anew. It still gives verdicts, or a dropper behind the same cut would go free, but only in empty slots, and from the last one down. Slots are otherwise filled from the first.

**Test.** `ARestoredRouter.*` in `tests/core/old_disk_test.cc`, and `AnOldDiskBehindACut.LiftsItsVerdictOnlyWhenItHasCaughtUp`.

**Cost.** A probation that ends behind such a cut lasts until the cut heals, and no more than 32 verdicts are given there.

**Second fix.** To be level is not enough, as the neighbour may have missed the verdict too. After every start or restore, a router now replaces no verdict from before until links have joined it to most of the mesh for Δ.
What it signs meanwhile goes into empty slots from the last one down, and those it may lift and merge as ever. Every start counts, as a backup may be fresh, and a second restart must not end the caution.
`ALostDiskThatMeetsOnlyARouterBehindACut.*` was the expected failure; see also `ARestoredRouter.LiftsOnlyWhatItHasSignedSince*`. A router that restarts in a minority now keeps its earlier verdicts until the cut heals, for up to 10 minutes, and elsewhere for up to 4 s longer.
A second reader removed half of a mesh, and a router that restarted then never lifted its verdicts, as the removed ones stay in the map. So the certified size alone counts, and the caution ends after 10 minutes in any case: `AnAuthorThatRestartsWhileMostOfTheMeshIsOff.*`.

**What is left.** A router cannot spare a version that it has no way to know of: one that only routers out of its reach hold, or, behind a cut, one in the last slots. To wait for all routers would let one dead router stop all lifting.
And while an author has a bounded number of slots, one that has forgotten them must either give no verdict or risk a slot that is taken. Versions that name what they replace would need a new format, and the same bound. The next offence gives the verdict again.
`ALostDiskThatMeetsMostOfTheMesh.*` is expected to fail.

**Second reader.** A tester showed the first of these limits on real processes, and one restored disk is enough. z reached only a neighbour that had run on behind a cut since the backup, took that one's history, and lifted the stale verdict. When the cut healed, every router readmitted `lossy:q3:z`, 5 s after it was given. Without the cut it stayed.
That led to the second fix.

A tester removed six of twelve real routers again after the mend, and the verdict ended after its 30 s. But in the simulator the limit of 10 minutes never came once a running router's clock had been stepped. The seconds of doubt are now counted by themselves: `.StillLiftsItsVerdictAfterAStepOfItsClock` fails without that.
