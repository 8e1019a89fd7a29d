# rollback-revives-a-lapse: going back to 0.2.0 brought a lifted lapse back

**State:** fixed.

**Found by.** A tester.

**How it showed.** After a `--lift` and the guide's way back, every router called the lifted router `lapsed` again. One that had lost its disk had `lapsed:?`.

**Cause.** Release 0.2.0 erased a settled note. This one keeps it, and had put the word `lifted` after its fields, where 0.2.0 ignores it.

**Fix.** The word comes first, so 0.2.0 skips the note. Both forms are read.

**Test.** `AFallenConviction.LeavesNoNoteThatRelease020ReadsOnceItIsLifted`.

**Cost.** None.
