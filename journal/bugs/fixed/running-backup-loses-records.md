# running-backup-loses-records: the documented backup of a running router lacked confirmed records

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** `store.db*` and `commits` were copied one by one, with 5 s after the first. A mesh that was restored from that had lost an order and a pardon that were confirmed before the copy began. With pauses of 2 s, 30 backups of 30 were damaged.

**Cause.** Between two of the copies SQLite moved commits from its log into the main file, which had already been copied. A later log over the earlier file can even look sound.

**Fix.** `store.db-whole` holds all entries, and then each commit, in the journal's format. It only grows, or is replaced by a rename, and is written before a commit is confirmed. So a copy of it has all that was confirmed before, in whatever order and however slowly the files are taken.
It is read only if the store is damaged. So that a mixed pair always is, each commit also stores the total of all checksums. A trigger takes that off when an older program changes an entry.

| weighed | why not |
|---|---|
| A command that writes a backup | The backups that users already make would stay wrong |
| Keep orders, drains and pardons among the spare copies for good | Every commit rewrites those, in place |
| Always merge the file in, with no total | After a loss of power it is behind a sound store, and would undo confirmed changes. A sync would mend that, and double a verdict's cost |

**Test.** `DatabaseTest.ABackupHasAllThatWasConfirmedBeforeItHoweverItsFilesAreCopied` tries all 24 orders. Its first form passed without the fix, as its entries were so small that each log's last page held them all.
The earlier tests of damage now remove the new file first, or it would hide a fault in the salvage or the spare copies.

**Cost.** No sync. One more page in each SQLite commit, and an append of 4 KiB or more. CPU on ext4, in three alternating runs on a busy machine:

| entries of 2 kB | the first commit, ms | a small commit, µs | one in the journal, µs |
|---|---|---|---|
| 10, before | 3, 2, 3 | 141, 142, 159 | 104, 103, 119 |
| 10, after | 2, 2, 3 | 184, 179, 175 | 123, 139, 114 |
| 10,000, before | 503, 464, 462 | 175, 152, 123 | 132, 120, 114 |
| 10,000, after | 553, 580, 621 | 166, 183, 187 | 122, 181, 131 |

The file takes up to twice the store's size and 1 MiB, and is not kept while the disk has under 64 MiB free. A backup is then as it was.
If the store's checksums are damaged and power was lost too, the file may be some seconds behind, and its older values then win over what was salvaged. The store counts as torn, so the neighbours supply the rest.

**Tried by a tester.** 83 slow backups in random orders, about half across a stop or a kill, each had the last confirmed drain or its end. 25 were called damaged. An old `store.db-whole` [undid later changes](stale-whole-copy-undoes-changes.md), which is fixed.
As second reader: the tests that remove the file are as strict as before, but none damaged a store beside an old one. Not tried: a copy of `store.db` made within a checkpoint, with the new header and old pages, might look sound.
