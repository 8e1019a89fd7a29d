# stale-whole-copy-undoes-changes: an old `store.db-whole` brought back a drain that had ended

**State:** fixed.

**Found by.** A tester of the fix of [running-backup-loses-records](running-backup-loses-records.md), on real routers. No release had it.

**How it showed.** A router got a lasting drain, went back to 0.4.0, and was undrained there. With one wrong bit in another entry of its store, the new program started drained, and stayed so until a neighbour was in reach. So it did with the file as a loss of power may leave it. With no such file it did not.

**Cause.** Release 0.4.0 does not keep that file up, and nothing syncs it. Yet at any damage all its values won over what was salvaged.

**Fix.** If the store's checksums can all be read and fit their total, they say what it held at its last commit. Of the file's commits up to that one, only values with those checksums count. Later commits count as before.
If the checksums are damaged too, the store cannot be told from a mixed backup, and the file still wins. The alarm is raised, and the neighbours correct it.

**Test.** `DatabaseTest.TakesFromAnOldWholeCopyOnlyWhatIsDamagedAndHasNotChangedSince`.

**Cost.** At a start with damage, one checksum for each value in the file.

**Tried by a second tester.** A real router started alone 450 times with a damaged `store.db`: one wrong bit, a spoilt page or a short file. Each time it had its conviction, its lasting drain and its one order, as it had before this fix. The whole copy was current in all of them.
