# upheld-pardon-not-synced: connected routers disagreed on a conviction for good

**State:** fixed.

**How it showed.** Found by a tester, on twelve processes. A witness was pardoned twice, and only the first pardon upheld another's conviction. A router that was away for both dropped that conviction, and sealed 37 epochs of 37 with another set.

**Cause.** Every pardon's `upheld` counted, but one that a later pardon had overtaken was void, and so neither sent nor taken.

**Fix.** Nothing voids a pardon. So `--lift` cannot undo what an earlier pardon upholds, and the guide says so.

**Test.** `test_a_router_that_missed_a_pardon_learns_what_it_upholds_though_a_later_one_has_come`, in `tests/e2e/test_pardons.py`.

**Cost.** Every router keeps every pardon.

**Second reader.** A tester ran the first case again on twelve processes, with a router that came back with an empty disk: no epoch of 69 differed. `--lift` of a conviction that an earlier pardon upholds is still accepted, and does not lift it.
