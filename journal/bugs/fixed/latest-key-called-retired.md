# latest-key-called-retired: beside an old `operator.pub`, the latest key was called retired

**State:** fixed.

**Found by.** A tester, in the fix of [backup-revives-retired-key](backup-revives-retired-key.md). No release had it.

**How it showed.** The routers' files and the latest `operator.key` were put into a backup from before a rotation. `keygen --uphold` and `key rotate` said that this key was retired, and advised removing it.

**Cause.** They took the key that the folder's `operator.pub` names for that of `operator.key`.

**Fix.** If a router's copy shows that `operator.key` has replaced that key, the copy counts.

**Test.** `test_the_latest_key_works_when_it_is_put_back_into_such_a_backup` in `test_folder_commits.py`. The two after it are for smaller slips of the same change: a router's first certificate was listed as of 1970, and `keygen --out ""` failed. All fail with the programs from before the fix.

**Cost.** Those commands read the routers' copies twice.
