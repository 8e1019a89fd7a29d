# flipped-bit-ends-a-drain: one flipped bit on the disk ended a lasting drain, with no alarm

**State:** fixed.

**How it showed.** A tester flipped a bit of the entry while the router was stopped.

**Cause.** SQLite checks its structure and not the values, and only signed entries had a check of their own.

**Fix.** The store keeps a checksum of every entry, and a wrong one is damage: the alarm names the entry, the file is set aside, and the entry is not used. See [the design](../../decisions/stored-effects.md).

**Test.** `DatabaseTest.NoticesAFlippedBitAnywhereInAnEntryAndDoesNotUseIt`.

**Cost.** About one more page in each commit, and no more syncs.

**Second reader.** The test fails if the checksums are not read. The tester's script holds because of the alarm: the router still starts undrained, as the guide says.
