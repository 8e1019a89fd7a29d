# unsynced-at-start: a record that was never synced was announced after a crash

**State:** fixed.

**How it showed.** A router crashed between a commit's write and its fsync. The next start read the record from the kernel's cache and told
a neighbour. A loss of power then took it.

**Cause.** What a start could read counted as stored.

**Fix.** A start syncs the store's files and its folder, and drops them from the kernel's cache before it reads them.

**Test.** `tests/e2e/test_lost_writes.py -k 'not_yet_synced or whose_fsync_has_failed'`. Both fail without the fix, and the case that first
showed the bug passes. That case had to kill the router between two of its periodic writes, which a busy machine would miss. Now another
process leaves the same unsynced commit in the store.

**Cost.** Three fsyncs at a start, and the store is read from the disk. To drop the cache is only advice to the kernel; ext4 was seen to
take it.

**Second reader.** Broke the first mend, which only synced the log. After a failed fsync the cached pages count as clean, so the start
showed a conviction that the next loss of power took. That is why the cache is dropped.

**Second reader, of this fix.** Took the fsync and the advice out of the start: the first test still passed, since the router's next commit
synced the log. SQLite's own syncs now do nothing in that test, and it failed three times of three without the fix. It was once reported to
fail with the fix; 120 runs, some starved or with pauses between the steps, did not repeat that.
