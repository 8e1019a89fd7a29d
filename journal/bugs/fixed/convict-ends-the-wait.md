# convict-ends-the-wait: a convict's word ended the wait of a mesh that had rebooted

**State:** fixed.

**How it showed.** A tester ran `tally resume` at a convicted router, and all six routers began to seal. A convict could have said the same with no operator at all.

**Cause.** Any neighbour could vouch.

**Fix.** A neighbour's word counts for nothing if it is convicted, or if a finding against it waits on the disk, as findings do while a router starts. `tally resume` at a convict refuses and says why. With `--despite-partition` it resumes that router alone.
The convict cannot prolong the wait by its word either: the alarm comes, and the operator's word to any other router ends it.

**Not this bug.** A liar that is not convicted, or whose conviction is on no disk in reach, can still vouch. That is [empty-pair-votes](../open/empty-pair-votes.md).

**Test.** `AConvictInAMeshThatWaits.*`, with kept and with empty disks, fail without the fix.

**Cost.** A router that has rebooted, and whose only neighbours are convicts, needs `tally resume` to seal again. It forwards meanwhile.
So 2 of 1,000 random scenarios that 0.4.0 passes now end with routers that do not seal: 951000451 and 951000587. In both, every disk is torn or lost at once, and the waiting routers lie behind convicts.

**A tester** restarted four real routers without their marks. `tally resume` at the convict refused, with `--despite-partition` it resumed only the convict, and at another router it resumed all.
