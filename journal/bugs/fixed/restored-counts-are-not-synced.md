# restored-counts-are-not-synced: counts from a backup were lost with the power

**State:** fixed.

**Found by.** Random runs of a tester, twice.

**How it showed.** A router got its counts back from a backup, and then it and its holders lost power. All earlier counts were gone.

**Cause.** A router synced only the files that it had written, and a holder none.

**Fix.** A start syncs all files of counts and of copies, in the background. A holder [syncs each page](holders-power-cuts-stop-the-copy.md).

**Test.** `test_counts_from_a_backup_and_a_neighbours_copy_outlast_a_loss_of_power`.

**Cost.** One sync for each file at a start, which nothing but a stop waits for.

**Tried by a tester.** The change was read, and its test passes on real routers. Nothing more was tried.
