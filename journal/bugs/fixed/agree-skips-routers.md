# agree-skips-routers

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "From a NOC, `tally agree` succeeds while routers that have no `noc` listener are dead."

**Cause.** `read_noc_addresses` passes over them.

**Fix.** The routers of the mesh file that have no listener count as silent, in [one place](../../decisions/one-way-to-answer.md) for all commands.

**Test.** `test_agreement_is_not_shown_of_a_router_that_the_noc_cannot_ask`, in `tests/e2e/test_noc_changes.py`.

**Cost.** With such a router in its mesh file, a NOC's `agree` always exits with 1, and what needs every router with 3.
