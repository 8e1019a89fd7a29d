# deleted-log: commits went on into a log that had been deleted

**State:** fixed.

**How it showed.** `store.db-wal` was deleted under a running router. It stored and announced a conviction, which was gone after a crash.

**Cause.** Only `store.db` was watched.

**Fix.** Before each commit, both files must have the inode, size and time that the last commit left, and after it the same inodes. If not,
the whole ledger goes into a new file.

**Test.** `tests/e2e/test_lost_writes.py -k was_deleted`, which fails without the fix, and
`DatabaseTest.WritesEverythingAgainWhateverIsDoneToItsFilesWhileInUse`. The case that first showed the bug passes.

**Cost.** Four `stat` calls for each commit. To `touch` a file counts as damage, and leaves a `store.db.damaged-N`.

**Second reader.** Broke the first mend, which asked only whether a log exists: one that was replaced, emptied or written over lost commits
as before, and so did a `store.db` that was changed in place. The second test has these.

**Second reader, of this fix.** Deleted the log, and then killed the store or failed a call at each step of the recovery. Once a later write
had been confirmed, nothing was missing. See [fsync-error](fsync-error.md) for the copies that piled up.
