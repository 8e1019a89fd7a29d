# dashboard-shows-no-convict

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. While a mesh waits for `tally resume`, the dashboard shows no convict although the alert fires.

**Cause.** `add_new_blame` in daemon/metrics.cc serves no `tallymesh_excluded`.

**Fix.** A router that waits serves its new blame as `tallymesh_excluded` too. "Convicted" is 0 only while most routers say so and none names a convict, and the panels read "unknown" where they used to fall back to 0.

**Test.** The first test of `tests/e2e/test_waiting_mesh.py`, and `tests/e2e/test_dashboard.py`.

**Cost.** Import `dashboard.json` again.
