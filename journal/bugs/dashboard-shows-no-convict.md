# dashboard-shows-no-convict

**State:** not reached.
**Known issue:** While a mesh waits for `tally resume`, the dashboard shows no convict although the alert fires.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `add_new_blame` in daemon/metrics.cc serves no `tallymesh_excluded`.

**Test.** [The tester's script](../../tests/finds/answers/dashboard-shows-no-convict) is expected to fail. It has the steps.
