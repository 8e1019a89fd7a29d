# another-routers-disk-doubles-counts: a swapped disk doubled a customer's counts

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** acme sent 3,000 packets. Two routers' disks were swapped, and `explain --customer` said 6,000, with status 0.

**Cause.** Counts belonged to a mesh, but to no router.

**Fix.** The state folder's file `router` names its owner by id, which a new key does not change. Any other router keeps its counts, copies, probes and learned routes in `router-ID` within, and erases nothing. Each new record also names its owner, so a single file that is copied counts for nothing.
A folder of an earlier release names none, and goes to the first router whose link comes up with it. So a clone that was made before the upgrade stays doubled, and the changelog says what to delete.

**Test.** `test_a_router_on_a_clone_of_anothers_disk_counts_nothing_of_it_and_erases_nothing`, and `AnyFilesPutBack.LeaveTheTotalsAndTheHarmTrue`.

**Cost.** Six bytes in each record. A router that is removed and added under another name has a new id, and cannot be told from a clone. Its earlier counts stay on the disk, and its answers say from when it has any.

**Tried by a tester.** Its script holds. Over 100 random restarts, lost disks and old disks of an owner or a holder, each into 0.4.0 or the new program, lost and doubled nothing, raised no alarm, and left no copy growing.
