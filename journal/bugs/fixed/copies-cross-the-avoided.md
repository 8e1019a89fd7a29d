# copies-cross-the-avoided: test copies crossed a router that was under `tally avoid`

**State:** fixed.

**How it showed.** A tester showed it on real routers. An ingress tested an accused router with copies of its customers' packets, and sent them on through the avoided one.

**Cause.** `Examiner::may_use` counted drains, but not orders. Reading found the same in `Trials`: one that had begun went on for up to 3 minutes, whatever was drained or ordered meanwhile.

**Fix.** `RouteTable::is_drained_without_need` counts both, and every kind of copy heeds it. Copies cross what is avoided only where the traffic itself must.

**Test.** `AnOrderToAvoid.KeepsTheCopiesThatTestAnAccusedRouterAwayToo` and `ASuspectWhoseTimeIsUp.GetsNoMoreCopiesOnceItIsToBeAvoided`.

**Cost.** An accused router that is avoided, or whose other neighbours are, is not convicted by copies while the order stands.

**A second reader** found that the first test passed without the fix: its attacker was convicted before any copy had to cross the avoided router. It now drops and lies, and stays accused.
Without the fix 35 copies cross the avoided router, and with it none.
