# watch-waits-for-another-router

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "From a NOC, `tally watch --router` now and then prints an event 2 s late while a router that it does not watch hangs."

**Cause.** `Watch::read_on` asks a sample of the whole mesh for pardons, and waits for each. That came with the fix of [watch-keeps-dead-keys](watch-keeps-dead-keys.md).

**Fix.** Where the sample has routers that are not watched, pardons are fetched on another thread.

**Test.** `test_a_watch_of_one_router_does_not_wait_for_another_that_hangs`, in `tests/e2e/test_noc_changes.py`.

**Cost.** None. Its start still waits up to 2 s for such a router.
