# removed-pair-stops-pardons: a backup signed no pardon once two linked routers had been retired

**State:** fixed.

**Found by.** A tester.

**How it showed.** After the backup, a link of a site of two changed, and the site was removed and retired. `tally pardon` then asked for the files of a router that no longer existed.

**Cause.** The check for later terms spared only routers to which no certificate links, and those two linked to each other.

**Fix.** It also spares a router whose keys the folder has retired. The refusal names that remedy.

**Test.** `test_incomplete_folder.py -k two_retired`.

**Cost.** The operator retires them again in the backup.
