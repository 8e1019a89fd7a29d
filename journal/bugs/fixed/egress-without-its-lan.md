# egress-without-its-lan: an egress whose LAN was down sent the mesh's packets out in the clear

**State:** fixed.

**How it showed.** Seen by a tester. An egress's LAN was down, or it had no route for a part of its own prefix. 10 of 10 packets from the mesh left by its default route. A mesh whose `routes` cover its own prefixes, as the guide's do, was safe.

**Cause.** The egress's kernel forwards by its own table, and nothing lay under the router's own prefixes.

**Fix.** The default route may also be the way to the customers, so it cannot just be forbidden. The firewall drops such a packet if two things hold:

- the host has had a subnet or a route for that prefix, other than a single address or the default route; and
- the device that it would leave by has had the default route, and no address or route in any of the router's prefixes.

The prefixes are kept in the state folder, for a start while the LAN is down.

| weighed | why not |
|---|---|
| A discard route under each own prefix | It also stops the host's own packets, and so may shut out its operator. It beats the host's shorter routes, and hides them |
| Policy rules with `suppress_prefixlength 0` | Exact, but beside such a rule `fib` refuses sound IPv6 packets |
| A setting | The default would stay unsafe |

**Test.** [test_uplinks.py](../../../tests/e2e/test_uplinks.py). Four of its five tests fail with 0.4.0, which has no such rule. The fifth holds the default route open where it is the only way.

**Cost.** A host with a LAN in a prefix, and more of that prefix behind a default route by an uncertified device, needs a route for those customers. The changelog says so.

**What it does not cover.** An uplink that has an address or a route in the router's prefixes, since customers may lie behind it. A nexthop object's device, with `nexthop_compat_mode` off.
And the time until the routes have been read after a start, or up to a second after a new default route.

**Tried by a tester.** A plain uplink held, also by a nexthop object. Customers behind the default route were still served beside a subnet on `lo`, a black hole, or a policy table.
Two finds are open: [some uplinks still leak](../open/egress-leaks-by-a-shared-uplink.md), and [the hosts that it cuts off get no alarm](../open/uplink-rule-drops-in-silence.md).
