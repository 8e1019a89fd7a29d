# blame-in-the-log: a power cut that damaged the log lost an accusation that had been announced

**State:** fixed.

**How it showed.** A tester cut a router's power 0.5 s after it had passed an accusation on, and flipped a bit of its log. It came back without the accusation, and with no alarm.

**Cause.** The spare copy was synced only with the next pulse, and was used only if the count showed a loss.

**Fix.** The copy is synced at the same time as the log, before the record is confirmed. It has a checksum, and every start takes from it what the store lacks. See [the design](../../decisions/stored-effects.md).

**Test.** `DatabaseTest.SyncsBlameOrAPardonInItsLogAndInASpareCopyAndNothingElse`.

**Cost.** A commit that holds blame makes two syncs at once, in place of one, and starts a thread for the second.

**Second reader.** The test fails without the copy's sync, and also if the copy is used only after damage. The tester's script holds on real routers.
