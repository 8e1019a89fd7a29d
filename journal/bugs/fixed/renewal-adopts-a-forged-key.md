# renewal-adopts-a-forged-key: keygen made a thief's key the folder's own

**State:** fixed.

**Found by.** A tester, by reading.

**How it showed.** A forged certificate was copied into a backup, and `tally keygen` changed its links. `tally key rotate` then kept the thief's key without listing it.

**Cause.** All that the folder signed was noted as its own, also for a key that it had only found.

**Fix.** A renewed certificate is the folder's own only if its key is. Otherwise it is noted as copied, and a rotation lists it.

**Test.** `test_incomplete_folder.py -k thiefs_key`.

**Cost.** After a backup, a rotation also asks about true keys that a later folder certified. A folder without whole notes cannot tell.
