# aggregate-black-hole: one router's aggregate cut off another's customers

**State:** partly fixed; the rest was tried and failed.
**Known issue:** Where `routes` is left to `tally keygen`, another router's aggregate still cuts off a customer with a single address that is reached by the default route, and any customer that is reached so if the aggregate holds a neighbour's address. `tally keygen` warns of both.

**How it showed.** Found by a tester. b reached its 10.2.0.0/16 by its default route, and `routes` was left to `tally keygen`. Once c had 10.0.0.0/8, none of 10 pings got to b's customer.

**Cause.** The mend of [shared-prefix](shared-prefix.md) left out only prefixes that are equal. The aggregate beat b's default route, so b's host sent its customers' packets back into the mesh.

**Fix.** An aggregate is routed in parts, round the router's own prefixes. Three cases stay whole, as the parts would do harm: an aggregate that holds a neighbour's address, whose subnet they might take; a default route, whose parts would beat the host's own default route, which may be the underlay's; and an aggregate round a single address, which is as a rule the host's, and whose subnet the parts would take. A single address that is a customer's therefore needs a route on the host.

**Tried.** Parts round single addresses and neighbours' addresses too. On a real host both customers then had their way back. But a host whose own address was the single one lost the rest of its /24 to the mesh, and so did the wire's subnet: that cuts off customers who are served today.
The mesh file is the same in the case that needs the parts and in the one that they harm, so keygen cannot choose. They are needed exactly when the host has no route that lies between the aggregate and the prefix, which only the daemon could follow, as routes come and go. That was not built.
A route on the host to the customer's prefix avoids the bug.

**Test.** `KeygenTest.RoutesAnAggregateAroundARoutersOwnPrefixes`. In the tester's case all 10 pings now come back.

**Narrowed.** `tally keygen` names each prefix that such a whole aggregate holds (`KeygenTest.WarnsOfAnAggregateThatItCannotRouteAroundARoutersOwnPrefix`).

**Cost.** More routes: 8 for a /8 round a /16. The parts also beat a route of the host's that lies between the two in length. Run `tally keygen` again, and reload.

**Second reader.** A tester found that the parts can also beat the route to the underlay, which the whole aggregate did not: with 198.18.1.128/25 of its own and another's 198.18.0.0/15, a router sent its datagrams for 198.18.1.1 into the mesh, lost that link, and blamed the wire's MTU. Such an aggregate now stays whole, as keygen does not know the subnet's length: `test_open_edges.py -k underlay_its_route` fails without that. A customer with a single address is still cut off, which is an expected failure there.

Another tester ran `-k underlay_its_route`, which only lost its mark and is as strict. The case that this mend gives back, of a customer behind the default route under an aggregate that holds a neighbour's address, is a second expected failure there.
