# sound-store-discarded: a store that could not be opened just then was taken for a damaged one

**State:** fixed.

**How it showed.** At a start, another program had `store.db` open, or the disk had no inode for the log. The router set its sound store
aside, and started with an empty ledger.

**Cause.** Every error at the start counted as damage.

**Fix.** Only what the files hold counts as damage. Any other error ends the start with status 3, and systemd tries again. Blocks that
cannot be read are damage only if they fail twice, with a synced write to the same disk in between. What can be read is then salvaged from a
copy, as SQLite gives up a whole log for one bad block.

**Test.** `tests/e2e/test_lost_writes.py -k 'cannot_be_opened or bad_block'`. They fail without the fix. The cases that first showed the bug
pass. The test now waits for the start to end, where it slept, and demands status 3 and no alarm.

**Cost.** A router does not start while the first block of `store.db` cannot be read, or while its disk has bad blocks and no room. Its
message says to move the folder aside.

**Second reader.** Broke the first mend with read errors during one start: the store was set aside again. To end the start on every read
error was wrong too, since ext4 went on failing reads of a log's end after a failed fsync, and the router never started. Hence the rule
above.

**Second reader, of this fix.** Broke it: the salvage still took every error for damage, so with one bad page and no file to be opened just
then, the router began with an empty ledger. Such an error now ends the start (`DatabaseTest.DoesNotTakeASalvageThatFailsJustNow…`). None of
12,000 stores with spoiled bytes kept it from starting or writing.
