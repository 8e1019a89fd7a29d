# old-pair-votes: two routers restored from backups vouched for each other, and sealed without a conviction

**State:** partly fixed; the rest is impossible.
**Limit:** Routers that are all resumed from snapshots of their memory, on hosts that neither report that nor put their clocks right, and whose marks are not deleted, seal without the newer verdicts while they reach only each other.

**Now.** A mark in memory tells a restart from a backup of any age, so the argument below that no input can was wrong. A snapshot of memory holds the mark too. It is void once the host reports the restore or its wall clock is put right; until then that host is, bit for bit, the one of the snapshot's moment. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** A tester restored two neighbours from backups, behind a cut. Both were `running`, answered that no verdict was in force, and sealed without a conviction that they had sealed before.

**Cause.** Any disk that had ever sealed had a [history](empty-pair-votes.md).

**Fix.** A disk has one only if it shows an epoch of the last 10 s as spent. Any other router must meet one that has, or be joined to most of the mesh, whose size its certificate now gives.

**What is left, and why.** A copy from a moment ago is, bit for bit, the disk of a router that has just restarted. Old copies at most routers are the disks of a mesh that is coming back from a power cut, with some routers still off.
No input tells these apart, so a router either seals in both cases or in neither. In neither, one router that never comes back would stop a whole mesh's answers, and so would a restart in a partition. What such routers seal is still what all in their partition obey.

**Test.** `TwoOldDisksThatReachOnlyEachOther.SealNothingUntilTheyReachTheMesh`, and `OldDisksThatOutnumberTheNeighborsThatTheyCannotReach.*`. `TwoDisksFromAMomentAgoThatReachOnlyEachOther.SealNothing` is expected to fail.

**Cost.** A small site that has been down as a whole for over 10 s, and comes back cut off, forwards and obeys its verdicts, but stays `catching_up` and seals nothing.

**Second reader.** A tester ran the first case again on real processes, and it still failed: its copies were taken before any epoch was spent, and the mark that stood in for those never grew old.
The mark now holds its time (`Ledger.HasNoHistoryFromAnOldDiskThatHadSealedNothingYet` failed before). That case now holds, as does one with later copies, also when the pair is restarted once more behind the cut.
Another restored two of a line of five, and they sealed nothing. They did seal if that mesh had [grown from three](../fixed/stale-mesh-size.md).

**The argument, checked.** It stands. Whatever such routers could ask of each other, of their disks or of their clocks has the answer that it had when the snapshot was taken. Only the rest of the mesh knows better, and to wait for it breaks promise 18 in every partition.
`test_signed_answers.py -k stood_still_together` asserts that routers whose links look up, and who sign for each other, give no complete answer. No test resumes real hosts from snapshots.
