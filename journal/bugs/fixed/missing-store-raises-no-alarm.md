# missing-store-raises-no-alarm: a deleted `store.db` passed for a new disk

**State:** fixed.

**Found by.** A tester, among 267 starts with damaged files.

**How it showed.** With `store.db` gone, a start deleted the journal and overwrote the spare copies. Blame was lost with no alarm, although `commits` showed that there had been a store.

**Cause.** The journal, the count and the spares were read only if the file existed.

**Fix.** They are always read. A count without a store is damage, as is a journal whose first commit follows none. So the alarm comes, no mark proves the store whole, and the latest blame is kept.

**Test.** `AStoresJournal.AndTheSpareCopiesEachKeepBlameFromAStoreThatIsMissingAndThatIsDamage`. It replaces `BringsNothingIntoAStoreThatWasDeleted`, which asserted the loss. What that guarded against, a part that passes for the whole, is asserted instead.

**Cost.** None. To start afresh with no alarm, remove `commits` and the journal too.

**Tried by a tester.** 60 kills at random moments of a start, a third on an empty disk and some of release 0.4.0, raised no false alarm. A loss of power in the first commit was not tried. As second reader: the new test is as strict as the one that it replaces.
