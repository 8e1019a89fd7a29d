# forged-sources: an ingress can make another router's customers answer a third

**State:** tried and failed.
**Known issue:** A compromised router can send packets with a forged source to another router's customers, whose answers then load that router's share of its links.

**How it showed.** Found while mending [laundering](laundering.md). An ingress pings a customer of `a` from an address behind `b`. The answers go to `b`, in the line of `a`, and are that customer's own packets.

**Cause.** The sources of packets for customers are not checked.

**Why it stays.** A customer of `b` with a second way into the mesh, learnt by BGP, sends the very same packets, and nothing that is certified tells the two apart. To drop sources that are certified to another router would cut such customers off, against promise 5, and would still leave every source that no certificate holds. It takes a filter that knows the operator's routing policy, which the egress's host can be given.

**Tried.** The firewall now hears of each packet whose source is certified to another router than its ingress. [A patch](forged-sources.patch) drops those for customers too. The test below then passes, but both cases of a customer with two ways get none of 200 packets.
An operator who has no such customer can add [that rule](../../docs/edge.md#what-an-egress-refuses) to the host's firewall. To certify each ingress's sources was not built: the default would have to be "any", or cut the same customers off.

**Test.** `test_nor_can_it_have_the_customers_of_another_answer_a_third` in tests/e2e/test_egress_host.py, expected to fail. `test_customers_still_get_their_packets_from_any_source` is the other side.

**Second reader.** Found no rule that tells the two cases apart. The egress's host also answers in its own name: with ICMP errors about packets for customers, and to sources that it routes into the mesh and that no certificate holds.
