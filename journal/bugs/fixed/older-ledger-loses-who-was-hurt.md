# older-ledger-loses-who-was-hurt: the documented backup lost who was hurt

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** An ingress got back `store.db*` and `commits` from before an attack. `explain` then named no victim, with status 0, although the neighbours had the record.

**Cause.** The record of harm was in the store, and `copies.progress` was checked only against the last file of counts. A lost or damaged earlier file went unnoticed in the same way.

**Fix.** The note of progress holds the harm itself, and each start hands that to the router. It also lists every file with its size and digest, and is void if one lacks anything. See [the design](../../decisions/counts-that-check-themselves.md).

**Test.** `AnyFilesPutBack.LeaveTheTotalsAndTheHarmTrue`, `ACopy.GivesBackAFileThatGoesWhileItsOwnerRuns` and `ACopy.IsSentOnlyWhatIsNewAlsoAfterARestart`. The last took "no harm came back" for "nothing was fetched", and now counts the pages.

**Cost.** Each start reads the files of counts, on their own thread. The first start after the upgrade fetches and sends everything once.

**Tried by a tester.** Its script holds. As second reader: `IsSentOnlyWhatIsNewAlsoAfterARestart` is as strict, since it now counts the fetched pages themselves.
