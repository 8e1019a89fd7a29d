# agree-skips-routers

**State:** not reached.
**Known issue:** From a NOC, `tally agree` succeeds while routers that have no `noc` listener are dead.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `read_noc_addresses` passes over them.

**Test.** [The tester's script](../../tests/finds/answers/agree-skips-routers) is expected to fail. It has the steps.
