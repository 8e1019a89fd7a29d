# replaced-route-stays-gone: a route that another had replaced never came back

**State:** fixed.

**How it showed.** Found by a tester. One of `tallyd`'s routes was replaced by a blackhole, which was then deleted. 12 s later the route was still missing.

**Cause.** The kernel tells of no deletion for a replaced route, and the routes were looked at only when news came.

**Fix.** A thread compares the routes that are wanted with those that the kernel lists, about every second: see [own-routes](../../decisions/own-routes.md).

**Test.** `test_a_route_comes_back_that_another_had_replaced` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py).

**Cost.** One more thread. Where a look takes it more than 10 ms, as beside a full table, it looks less often, and at least every 10 s.
