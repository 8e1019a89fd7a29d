# aggregate-black-hole: one router's aggregate cut off another's customers

**State:** partly fixed; the rest was not reached.
**Known issue:** Where `routes` is left to `tally keygen`, another router's aggregate still cuts off a customer with a single address that is reached by the default route, and any customer that is reached so if the aggregate holds a neighbour's address.

**How it showed.** Found by a tester. b reached its 10.2.0.0/16 by its default route, and `routes` was left to `tally keygen`. Once c had 10.0.0.0/8, none of 10 pings got to b's customer.

**Cause.** The mend of [shared-prefix](bug-shared-prefix.md) left out only prefixes that are equal. The aggregate beat b's default route, so b's host sent its customers' packets back into the mesh.

**Fix.** An aggregate is routed in parts, round the router's own prefixes. Three cases stay whole, as the parts would do harm: an aggregate that holds a neighbour's address, whose subnet they might take; a default route, whose parts would beat the host's own default route, which may be the underlay's; and an aggregate round a single address, which is as a rule the host's, and whose subnet the parts would take. A single address that is a customer's therefore needs a route on the host.

**Test.** `KeygenTest.RoutesAnAggregateAroundARoutersOwnPrefixes`. In the tester's case all 10 pings now come back.

**Cost.** More routes: 8 for a /8 round a /16. The parts also beat a route of the host's that lies between the two in length. Run `tally keygen` again, and reload.

**Second reader.** A tester found that the parts can also beat the route to the underlay, which the whole aggregate did not: with 198.18.1.128/25 of its own and another's 198.18.0.0/15, a router sent its datagrams for 198.18.1.1 into the mesh, lost that link, and blamed the wire's MTU. Such an aggregate now stays whole, as keygen does not know the subnet's length: `test_open_edges.py -k underlay_its_route` fails without that. A customer with a single address is still cut off, which is an expected failure there.

Another tester ran `-k underlay_its_route`, which only lost its mark and is as strict. No test shows the case that this mend gives back, of a customer behind the default route under an aggregate that holds a neighbour's address.
