# full-tmp-fails-the-ledger: a verdict needed room on a second disk

**State:** fixed.

**How it showed.** A router held an entry of over 64 KiB, and restarted while `/var/tmp` was full or could not be written. Its state folder had 2 GB free. Each write failed once, so each new verdict took its links down.

**Cause.** SQLite moves a large statement's journal to a temporary file.

**Fix.** Every connection sets `temp_store = MEMORY`. Nothing else in `tallyd` uses a temporary folder.

**Test.** `DatabaseTest.NeedsNoTemporaryFileToWriteALargeEntryAgain`.

**Cost.** The memory of one entry's old pages, during its write.
