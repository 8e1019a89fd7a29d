# catching-up-frames-the-author

**State:** not reached.
**Known issue:** A neighbour that fetches a large ledger can call a correct hub's link `lossy`, and three such neighbours the hub itself.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `LedgerSync::announce` charges a fetched ledger to its authors' budgets, so their next records seem to come too often.

**Test.** [The tester's script](../../tests/finds/ledger/catching-up-frames-the-author) is expected to fail. It has the steps.
