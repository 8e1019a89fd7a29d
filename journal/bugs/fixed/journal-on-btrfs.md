# journal-on-btrfs: only one copy of a verdict was durable on Btrfs

**State:** fixed.

**Found by.** Admitted in [the decision](../../decisions/one-sync.md), and listed by a reader of the journal.

**How it showed.** Four real routers ran, one of them on Btrfs in an image. As soon as it showed a conviction it was paused, and the image was copied, as a loss of power would leave it. In 3 runs of 3 only `store.db-ahead-2` had the record. With the fix both files had it, in 3 of 3.

**Cause.** A commit wrote the first file out, and synced only the second. That makes both durable only if the first one's blocks stay where they were. Btrfs and ZFS move every block that they change, and XFS those that a backup by `cp` shares.

**Fix.** Only ext4 is trusted with that. Anywhere else both files are synced.

**Test.** `AStoresJournal.SyncsBothFilesWhereBlocksMayMove`. `TakesAVerdictWithOneSync` asserts one sync on ext4, as before, and two if the test's folder is on another file system.

**Cost.** A second sync for each flooded commit, on any file system but ext4. That was not timed. The spare copy in `commits` is still not durable at once there, which matters only if both files are lost, or to release 0.3.0.

**Tried by a tester.** Only read, not run on Btrfs. `TakesAVerdictWithOneSync` had become looser: it asked the product how many syncs to expect. It now asks the kernel for the file system.
