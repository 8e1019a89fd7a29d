# forged-sources: an ingress can make another router's customers answer a third

**State:** fixed.

**How it showed.** Found while mending [laundering](laundering.md). An ingress pings a customer of `a` from an address behind `b`. The answers go to `b`, in the line of `a`, and are that customer's own packets.

**Cause.** The sources of packets for customers were not checked. A customer of `b` with a second way into the mesh sends the very same packets, and nothing that was certified told the two apart.

**First try.** One more rule in the firewall dropped every source that is certified to another router. The test passed, but both cases of a customer with two ways got none of 200 packets. We then guessed wrongly that certified sources would need "any" as their default. Only a mesh that already runs needs that.

**Fix.** An ingress's certificate lists its `source_prefixes`, and the egress drops the rest (`forward/source_check`). The drop is in the router and not the firewall, since only the router knows the ingress, which the alarm must name.
The switch is in the *egress's* certificate: a compromised ingress would keep an old one. A new mesh drops. One whose certificates are older only raises the alarms, and `keygen` warns at every run until the mesh file says. To have `keygen` refuse instead would have stopped urgent changes, and to drop at once would have cut customers off.
A second way in still does not reach the egress's host itself, or `0.0.0.0/0` would let a router pass for any BGP peer.

**Test.** `test_nor_can_it_have_the_customers_of_another_answer_a_third` in tests/e2e/test_egress_host.py was the expected failure. `test_second_ways_in.py` has the other side, and the upgrade.

**Cost.** The operator lists each second way in. No further lookup for an honest packet, as the host's guard already made it. A liar can raise 16 alarms at each egress.

**Impossible.** A source that no other router is certified for, and any source of an ICMP error, cannot be told from an honest one: [the limits](../../../docs/reference/limits.md#what-a-verdict-can-say) say so. A second reader of the first try also found that the egress's host answers in its own name, with ICMP errors about packets for customers, and to uncertified sources that it routes into the mesh.

**The argument, checked.** It stands for uncertified sources: an ingress that carries the Internet's traffic sends any of them honestly, and routes need not be symmetric.
For ICMP errors from an address that is certified to another router it is a choice. They could be made to need `source_prefixes` like other packets, but one that is not listed would then stop path MTU discovery. An error is never answered, so it cannot do what this bug did.
