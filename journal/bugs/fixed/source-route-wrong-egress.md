# source-route-wrong-egress: beside an IPv6 route for one source, packets left at another egress than the kernel chose

**State:** fixed.

**How it showed.** Found by a tester. A prefix had a plain route by c, and one for another source. The kernel took a shorter prefix, by b, and 100 of 100 packets came out at c.

**Cause.** The kernel passes over a prefix whose routes for single sources all miss. The copy of its tables fell back to the plain route.

**Fix.** The copy does as the kernel does, which makes an exception for the default route.

**Test.** `test_an_ipv6_route_for_another_source_changes_what_it_does_in_the_kernel` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py), which fails with the programs of a01601c2. It asks the kernel what to expect.

**Cost.** None without such routes.

**Second reader.** A tester made 126 random runs of changes to routes with and without a source. The router always named an egress of the route that the kernel gave.
