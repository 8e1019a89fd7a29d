# rollback-erases: an older `tallyd` erased the stored entries that it did not know

**State:** fixed.

**How it showed.** A tester read it in the guide to upgrades.

**Cause.** The ledger took every entry that it did not know for a damaged record.

**Fix.** An entry that is no record, under a key of no known kind, is left alone. The first start that meets it raises the alarm of damage and catches up, unless its key begins with `aside/`.

**Release 0.1.0 itself.** 0.1.0 reads every row of `entries`, and erases those that it does not know. No later program can change that. Later entries could hide in a second table, but 0.1.0 copies only the first when it rebuilds a file, and the stores of a01601c2 already have them in the first.

**Test.** `ALedgerOfALaterVersion.KeepsTheEntriesThatThisOneDoesNotKnow`.

**Cost.** None.

**Second reader.** The test fails with the fix switched off. Real routers changed ten times between a01601c2 and these programs, after kills and after clean stops, with new orders, drains and a pardon at each stay. Each router, started alone, had them all, and none raised an alarm. The edit of `test_upgrades.py` only adds checks.
