# underlay-flood: the wire between two correct routers was flooded past their queue

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A compromised router can fill a wire whose device customers share, and which `underlay_devices` therefore leaves out.

**How it showed.** A convicted router sent 20 Mbit/s to an egress, addressed to its neighbour's end of a wire of 10 Mbit/s. 85% of that link's traffic was lost, and it became `lossy`.

**Cause.** The egress's kernel forwarded the packets onto the wire, where the router's queue does not see them.

**Fix.** `deliver` drops packets for a neighbour's address. The firewall drops whatever would leave by a device of the underlay, and whatever would be answered by one. Those are the devices whose subnet holds a neighbour, looked at every second, unless `underlay_devices` names them. They are not taken from the routes: when a wire fails, the route to its neighbour can fall to the device of all the customers. `tallyd --check` names each neighbour that no rule covers.

**Test.** `test_a_convicted_router_cannot_fill_the_wire_between_two_others`, `test_nor_can_it_with_the_answers_to_its_packets` and `test_the_operator_says_which_devices...` in tests/e2e/test_egress_host.py and test_guessed_wires.py. Without the fix every packet gets through. The first case now loses 0.0%, with no verdict. Its test depended on speed, and was replaced by these counts.

**Cost.** A new key in the configuration. A router whose customers share a device with a neighbour must set it, or they get nothing from the mesh; that wire is then open to what any customer could be sent. So must one whose neighbour is behind a gateway, to have that way guarded.

**Second reader.** The first mend covered only the neighbour's own address. Addresses beyond it, and pings in its name, still filled the wire. The firewall mends both.

A second reader of the firewall broke it in three ways, each now mended, with a test that failed before. The kernel sends "too big" and "time exceeded" before its forward hook, so 200 of 200 large packets in a neighbour's name were answered on the wire: sources are now checked before routing, and no IPv6 "parameter problem" leaves by a wire. The rule on sources dropped honest ICMP errors from a neighbour's underlay address, even for customers, which stops path MTU discovery. And a customers' subnet that surrounded a wire's made their device a wire, and cut them off. `--check` now also names a listed device that does not exist.

**Second fix.** The way to a neighbour behind a gateway was open until `underlay_devices` named it. It is now guarded until that setting says otherwise, for which `tallyd --check` and an alarm ask: see [locked-firewall](../../decisions/locked-firewall.md#wires-in-doubt).
`test_the_way_to_a_neighbour_behind_a_gateway...` fails with the programs of a01601c2. `test_a_wire_that_customers_share_is_guarded` is the expected failure.

**Why no default suits every host.** Take two hosts with the same files, addresses and routes, on each of which 192.0.2.0/24 and the neighbour lie behind one gateway. On the first, 192.0.2.9 is a customer that an ingress reaches by a BGP next hop: the usual egress to the Internet.
On the second it is only the underlay. The same packet from the same ingress must pass on the first, and be dropped on the second. An egress cannot ask for a certified prefix, as such customers have none. So only the operator can say, which is what `underlay_devices` is for.
The guess "guard the gateway's device" is that setting, and `test_the_operator_says_which_devices...` shows what it would do to the first host: none of 200 packets passes.
A shared device could be guarded only by shaping it in the kernel, with the link's datagrams first, and only if the narrowest part of the way is known.

**Tried.** Such shaping, by hand and with plain UDP in three namespaces: 4 Mbit/s with priority for the link, and 20 Mbit/s of other traffic, through one device and a gateway (`tbf` over `pfifo_fast`; one run each).

| the way beyond the gateway | shaped to | the link lost | the rest lost |
|---|---|---|---|
| 10 Mbit/s | nothing | 83% | 53% |
| 10 Mbit/s | 9.5 | 0% | 62% |
| 10 Mbit/s | 100 | 79% | 53% |
| 100 Mbit/s | 9.5 | 0% | 62% |
| 100 Mbit/s | nothing | 0% | 0% |

So an operator who knows the rate can guard a shared device. A default cannot: too high a guess guards nothing, and a low one, such as a link's certified share of the device, throttles the customers. It was not built into `tallyd`.

The guard for wires in doubt had [a second reader](../../decisions/locked-firewall.md#a-second-reader) too.

**One verdict, traced.** The verdict was true. The test counts only leaked packets, so a second reader ran its two routers with a third as the ingress, on release 0.3.0: a wire shaped to 10 Mbit/s and certified for 9, a customer's stream of about 800 packets a second over it, and 20 Mbit/s sent through the egress onto that wire.
`lossy:a:b` came after 9.0 s, as "the wire keeps needing repair". In the first 10 s the wire dropped 12,591 packets, the link repaired 1,926 datagrams and gave up 32, and 3,357 of the customer's 7,725 packets arrived. Most of the rest overflowed the link's own queue. In the 3 s before, nothing was lost. One run.
