# old-disk-lifts: a router that is restored from a backup lifts its own newer verdict at every router

**State:** partly fixed; the rest was not reached.
**Known issue:** A router with an old or empty disk can still lift or overwrite its own newer `lossy` or `unstable` verdict everywhere, if at first it reaches only routers that were cut off from that verdict.

**How it showed.** A tester backed up z while its first slot held a passing `unstable`. Later z put `lossy:q3:z` into that slot. z and a neighbour were restored, and for 4 s reached only each other.
When the cut healed, every router readmitted `lossy:q3:z`, 5.5 s after it was given.

**Cause.** A version of a slot that is signed now outranks all earlier ones, seen or not. z ended the backup's stale probation as soon as it could forward, though it knew that it had not caught up. A new verdict from an empty disk overwrote the first slot likewise.

**Fix.** A router that is not level (its state is `catching_up`) lifts nothing and dates nothing anew. It still gives verdicts, or a dropper behind the same cut would go free, but only in empty slots, and from the last one down. Slots are otherwise filled from the first.

**Test.** `ARestoredRouter.*` in `tests/core/old_disk_test.cc`, and `AnOldDiskBehindACut.LiftsItsVerdictOnlyWhenItHasCaughtUp`.

**Cost.** A probation that ends behind such a cut lasts until the cut heals, and no more than 32 verdicts are given there.

**Limits.** A router cannot spare a version that it has no way to know of. So a verdict without blame can still be replaced if the restored router takes itself for level (see [old-pair-votes](bug-old-pair-votes.md)), or if the forgotten verdict stood in one of the last slots too. The next offence gives it again.

**Second reader.** A tester showed the first of these limits on real processes, and one restored disk is enough. z reached only a neighbour that had run on behind a cut since the backup, took that one's history, and lifted the stale verdict. When the cut healed, every router readmitted `lossy:q3:z`, 5 s after it was given. Without the cut it stayed.
`ALostDiskThatMeetsOnlyARouterBehindACut.ReplacesNoneOfItsOwnVerdicts` is expected to fail. A router that boots without a history could leave its earlier slots alone until it has been joined to most of the mesh.
