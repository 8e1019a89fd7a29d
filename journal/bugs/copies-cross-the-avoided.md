# copies-cross-the-avoided

**State:** not reached.
**Known issue:** Test copies of customers' packets may cross a router that is under `tally avoid`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Examiner::may_use` counts drains, but not orders.

**Test.** [The tester's script](../../tests/finds/operator/copies-cross-the-avoided) is expected to fail. It has the steps.
