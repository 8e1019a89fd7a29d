# fsync-error: after a failed fsync, a stored and announced conviction was gone at the next loss of power

**State:** fixed.

**How it showed.** ext4 on a thin volume failed writes for a second. The router said that its disk worked again, then stored and announced a
conviction. After a loss of power it had no conviction, and raised no alarm.

**Cause.** The store opened the same files again. SQLite found the failed frames in the kernel's cache and appended behind them, but the
kernel never writes those pages again.

**Fix.** After any failed write, the next one puts the whole ledger into a new file, which replaces the old ones. The store makes its own
checkpoints, because SQLite's automatic ones drop their errors.

**Test.** `tests/e2e/test_lost_writes.py -k after_write_errors`. It fails without the fix. The case that first showed the bug passes. Its
sleep of a second became a wait for twenty more writes to the device, and its control was dropped.

**Cost.** To recover, a disk needs room for a second copy of the ledger.

**Second reader.** The first mend was a checkpoint after reopening. It made a full disk seem to work
([full-disk-flap](full-disk-flap.md)), and did nothing for a failed fsync that a restart follows
([unsynced-at-start](unsynced-at-start.md)). The second reader replaced it with the fix above.

**Second reader, of this fix.** Killed the store, or failed the call, at its system calls in six kinds of start and recovery (3,792 runs
under strace, with no loss of power). No write that it had confirmed was lost while it ran. But where the last fsync of a recovery from
damage kept failing, each try set another copy aside, four a second; that is mended (`-k filled_with_copies`).
`DatabaseTest.AWriteFailsIfOnlyItsCheckpointDoes…` is new, and fails if a checkpoint's error is dropped.
