# route-preference-is-ignored: of two IPv6 routes with one metric, the less preferred was followed

**State:** fixed.

**How it showed.** Found by a tester. The kernel chose the route with `pref high`, and 0 of 10 pings reached its egress.

**Cause.** `RTA_PREF` was not read.

**Fix.** Routes are ordered by metric, and then by preference.

**Test.** `test_of_ipv6_routes_with_one_metric_the_preferred_one_is_followed` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py), which fails with the programs of a01601c2.

**Cost.** None: a route takes as much memory as before.

**Second reader.** A tester made 140 random runs of changes to routes with metrics and preferences, and 104 with nexthop objects too. The router named an egress of the route that the kernel gave, whenever it gave one.
