# stale-usual-routes: while a drain is kept, later costs and links can get a wrong detour

**State:** not reached. What is left is [old-drain-keeps-detours-thin](old-drain-keeps-detours-thin.md).

While any drain lasts, a router goes by the usual routes of the moment when the first began. After new costs, links or routers, traffic can take a needless detour, or miss a wider one.

**How it showed.** A second reader of [the wider detours](../../decisions/fragile-limits.md#wider-detours-round-a-drain).

**Cause.** `RouteTable::wider_detour` searches the usual routes once, as a drained router's links soon go down.

**To try.** Search them again when a certificate changes, with a drained router's links taken as up.

**Test.** `AWiderDetour.EndsWhenNewCostsTakeTheUsualRouteOffTheDrain` is expected to fail, under that bug's name.
