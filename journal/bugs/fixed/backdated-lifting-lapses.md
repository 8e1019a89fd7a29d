# backdated-lifting-lapses: a liar could make a lifted conviction lapse at a router that had been away

**State:** fixed.

**How it showed.** Found by a tester, on seven processes. c was off while y was convicted and lifted, and x passed the lifting on with a date ten minutes back. Once `f` was raised, c called y `lapsed`.

**Cause.** The fix for [lifted-conviction-lapses](lifted-conviction-lapses.md) took the date of the pardon's record, which any router may lower.

**Fix.** It takes the date that the operator signed.

**Test.** `…DoesNotLapseBecauseALiarHasDatedTheLiftingBack`, in tests/core/lapses_test.cc. It fails with the record's date put back in `excluded_set.cc`.

**Cost.** None.
