# equal-metric: the copy of the main table went wrong when two routes shared a prefix and a metric

**State:** fixed.

**How it showed.** Found by a tester. Of a route that two daemons held, one copy was deleted, and all its packets were lost. A standby of the same metric took 58% of the flows. An IPv6 route with `from` was ignored.

**Cause.** `KernelRoutes` kept a set of hops for each prefix and metric. The kernel keeps a list of routes, and uses the first.

**Fix.** The copy keeps the routes apart and in order, with those by other devices, since a replacement does not say which route it hit. A deletion or replacement among several routes of one metric also has the table read again. Routes for one source or one TOS are followed, and go before the others of their prefix whatever their metric. As in the kernel, only the bits 0x1c of a packet's TOS count.

**Test.** `test_of_routes_with_one_metric...`, `test_ipv4_routes_with_one_metric...`, `test_an_ipv4_route_may_be_for_one_tos_only` (which compares six values with the kernel's own answers) and `test_an_ipv6_route_may_be_for_some_sources_only` in tests/e2e/test_kernel_routes.py.

**Cost.** 8 bytes more for each prefix, and routes by other devices now take memory too.

**Second reader.** A tester reran the first cases on real routers, and compared 2,265 random changes of both families with the kernel's own answers: none differed. A route for one TOS still sent its packets to the wrong egress, which was mended afterwards.
Another made 150 random changes to routes for eight values of TOS, and sent 1,350 real packets: each came out where the kernel said.
