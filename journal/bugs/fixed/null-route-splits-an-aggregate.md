# null-route-splits-an-aggregate: a host's black hole for its own prefix sent its LAN's packets into the mesh

**State:** fixed.

**How it showed.** Found by a tester. Another router had 10.0.0.0/8. The host had a black hole for its own 10.2.0.0/16, and reached 10.0.0.0/12 by its LAN. `tallyd` split the /8, the parts beat the /12, and all 10 packets came out at the other router.

**Cause.** `tallyd` asks the kernel which route holds its own prefix ([aggregate-black-hole](aggregate-black-hole.md)). For a black hole the kernel answers with an error, which passed for no route at all. So did 16 more specific routes in a row, after which it gave up.

**Fix.** After such an error it looks the route up in the kernel's list of discarding routes, and treats it as any other. It steps over more specific routes however many there are.

**Not chosen.** The thread that follows routes sees those too, but not before the first look, so each start would have split the aggregate for a moment.

**Test.** `test_routes_within_a_routers_own_prefix_do_not_hide_the_hosts_route_round_it` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py). `test_an_aggregate_stays_in_parts_beside_frrs_null_route_for_it` holds what worked before.

**Cost.** On such a host each look has the kernel walk its table three more times. If a nexthop object or a policy rule does the discarding, the look reads all routes. Looks are then rarer, down to one in 10 s.
A black hole for the aggregate itself that is no last resort now wins, as any other route of the host's does. The parts used to beat it.
