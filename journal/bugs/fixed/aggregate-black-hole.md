# aggregate-black-hole: one router's aggregate cut off another's customers

**State:** fixed.

**How it showed.** Found by a tester. b reached its 10.2.0.0/16 by its default route, and `routes` was left to `tally keygen`. Once c had 10.0.0.0/8, none of 10 pings got to b's customer.

**Cause.** The mend of [shared-prefix](shared-prefix.md) left out only prefixes that are equal. The aggregate beat b's default route, so b's host sent its customers' packets back into the mesh.

**First fix.** An aggregate is routed in parts, round the router's own prefixes. Three cases stay whole, as the parts would do harm: an aggregate that holds a neighbour's address, whose subnet they might take; a default route, whose parts would beat the host's own default route, which may be the underlay's; and an aggregate round a single address, which is as a rule the host's, and whose subnet the parts would take. A single address that is a customer's therefore needs a route on the host.

**Tried.** Parts round single addresses and neighbours' addresses too. On a real host both customers then had their way back. But a host whose own address was the single one lost the rest of its /24 to the mesh, and so did the wire's subnet: that cuts off customers who are served today.
The mesh file is the same in the case that needs the parts and in the one that they harm, so keygen cannot choose. They are needed exactly when the host has no route that lies between the aggregate and the prefix, which only the daemon could follow, as routes come and go. That was not built.
A route on the host to the customer's prefix avoids the bug.

**Test.** `KeygenTest.RoutesAnAggregateAroundARoutersOwnPrefixes`. In the tester's case all 10 pings now come back.

**Narrowed.** `tally keygen` names each prefix that such a whole aggregate holds (`KeygenTest.WarnsOfAnAggregateThatItCannotRouteAroundARoutersOwnPrefix`).

**Cost.** More routes: 8 for a /8 round a /16. The parts also beat a route of the host's that lies between the two in length. Run `tally keygen` again, and reload.

**Second reader.** A tester found that the parts can also beat the route to the underlay, which the whole aggregate did not: with 198.18.1.128/25 of its own and another's 198.18.0.0/15, a router sent its datagrams for 198.18.1.1 into the mesh, lost that link, and blamed the wire's MTU. Such an aggregate now stays whole, as keygen does not know the subnet's length: `test_open_edges.py -k underlay_its_route` fails without that. A customer with a single address is still cut off, which is an expected failure there.

Another tester ran `-k underlay_its_route`, which only lost its mark and is as strict. The case that this mend gives back, of a customer behind the default route under an aggregate that holds a neighbour's address, is a second expected failure there.

## The rest

**Fix.** `tally keygen` writes aggregates whole, and `tallyd` splits them, as only it sees the host's routes. It leaves one of the router's own prefixes, or a neighbour's address, out of an aggregate just while the aggregate would beat the host's route to it.
So no part beats a route that the whole did not, and the three exceptions and the warning are gone, but for a default route. [The design](../../decisions/own-routes.md) says why it is not a table of its own.

**Test.** The two expected failures in `test_open_edges.py` now pass. `test_an_aggregate_is_in_parts_just_while_it_would_take_a_routers_own_customers` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py) adds and deletes a route between the two. `MeshRoutesTest` replaces the two tests of keygen that are named above.

**Cost.** The parts follow a change of the host's routes at the next look, as a rule within a second. Round a single address they are up to 31 routes in IPv4, and 127 in IPv6.

**A second reader** checked that `MeshRoutesTest` has the cases of the two tests of keygen that it replaces, and the edits to `test_open_edges.py`.
