# resume-names-only-64: `tally resume` named 64 of the routers that were missing, as if they were all

**State:** fixed.

**Found by.** A tester.

**How it showed.** Of 90 routers that were off, `--dry-run` named 64, and exited with 0. `tallymesh_awaited_routers` counted the same list.

**Cause.** The status cut the list, and gave no count.

**Fix.** It is not cut.

**Test.** `test_resume_names_every_router_that_is_missing` in `test_roster.py`.

**Cost.** While a router waits, its status has a name for each that it waits for.

**Tester.** Its script holds, and its test fails with the programs of 0.4.0. Nothing else was tried.
