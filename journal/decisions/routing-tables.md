# Which table did the host choose?

**The problem.** A TUN device hands over a packet without its next hop, so the ingress looks that up again in a copy of the kernel's routes.
The copy held the main table alone. With `ip rule add from BLUE table 20`, blue's route in table 20 and red's in main, 5 of 5 of blue's packets
came out at red's site, without a word, while `ip route get` showed blue's egress.

| option | what it gets wrong |
|---|---|
| Raise an alarm for any route into the device in another table | The packets still reach the wrong site |
| Drop whatever two tables differ on | Red loses its packets too, and a table that no rule names cuts customers off |
| Copy the rules as well | A packet does not show its mark, its incoming device, its socket's user or its VRF. We first meant to follow `from` and `tos` and drop the rest, but those are no safer: source NAT comes after routing, so a masqueraded blue packet would again go by the main table |
| Have the firewall write the next hop into the packet | IPv6 has no spare field that survives segmentation and fragmentation |
| A device for each table | That is the feature of tenants, and needs their id in the packet |
| **Have the kernel note its next hops, and ask it** | Chosen. It cannot tell apart two packets with the same addresses |

Only the last was built; the others were put aside by argument.

**The design.** Every table is copied, and no rule. If the tables that lead a packet into the mesh agree, or there is only one, that is the answer.
Otherwise `TableChoice` asks `NextHopLog` for each candidate: a last rule in postrouting puts (source, destination, `rt nexthop`) into a set for a second.
The kernel notes a packet before the device has it, so an answer that is asked for after the read covers that packet. For the same reason no answer is kept,
but for the other segments of one large TCP packet. A next hop that all the noted tables share is right whichever was used. If there is none, the packet is dropped and counted, with an alarm each minute.
The set is there only while a rule names another table, or another table has a route that may lead into the mesh.

At the egress nothing was needed: its kernel routes the packet, by whatever rules it has.

**The price**, on two routers sharing three cores of a busy machine, two runs each. UDP is 200-byte packets at 37,500 a second.

| the ingress's host has | tallyd's CPU for a UDP packet | one TCP flow |
|---|---|---|
| the main table alone | 4.4, 3.5 µs | 2.6, 2.7 Gbit/s |
| a second table that agrees | 3.8, 4.4 µs | 2.4, 2.2 Gbit/s |
| a second table that differs | 11.1, 11.8 µs | 2.2, 2.1 Gbit/s |
| the same, asking for each TCP segment | | 0.9, 0.9 Gbit/s |

With the main table alone a packet costs two tests of a flag, and the kernel nothing.

**What went wrong on the way.** The kernel deletes a nexthop object's routes without a word, so the set stayed after the last route of another table had gone. That now has the tables read again.

**What is left.** The test machine's kernel has no VRF device, so VRFs are covered only as tables. Two tables that send IPv4 to different IPv6 gateways cannot be told apart, since the kernel notes neither: those packets are dropped.
If `tallyd` reads a packet over a second late, and the same addresses have since gone by another table, it takes that one.

**Tests.** [test_routing_tables.py](../../tests/e2e/test_routing_tables.py), in both families. No existing test was edited.

## While routes change

A second reader found that "there is only one" was [not safe](../bugs/fixed/first-policy-rule.md): the copy may lack the packet's own route. So a lone answer is checked against the kernel's notes too, in two cases.

- The follower is behind: a notification waits in its socket, or has been read and not yet applied. Where the notes are kept, this costs one `poll` for each read of the device.
- A change has been applied since the device was last empty, and fewer packets have been read since than its queue holds.

A packet that fails is dropped and counted, with no alarm. The notes must be there before a table's first route is, so the follower now reads the rules, only to see whether any names another table.

| put aside by argument | why |
|---|---|
| Check every packet on a host with such a rule | 11 µs a packet for 4, on any host with a VPN's rule |
| Hold packets until the follower has caught up | It would stall forwarding while a full table loads, and not help packets that are older than a deletion |

Under load, none strayed in either family with steady tables, multipath routes that overlap across tables, a route that is replaced, a rule that flaps, `nft flush ruleset`, or pauses of 0.5 s.

## Edited tests

`test_tables_that_do_not_lead_into_the_mesh_cost_its_packets_nothing` demanded that the kernel keep no notes though a rule named the other table. That is what let a first route's packets stray, so it cannot stand.
As `test_tables_that_no_rule_names_and_…` it demands the same of a table that no rule names, beside a rule for the main one. A host with such a rule now pays for the notes.

## A second reader

The change that follows the host's table edited no test. It added one case to `alerts_test.yaml`.

Another reader read the later edit of `test_tables_that_do_not_lead…`. Its assertions are unchanged, but it is **less strict**, by design: a host with a rule for a table that does not lead into the mesh may now pay for the notes.
The old demand cannot hold together with the fix, and `test_while_one_sites_route_comes_and_goes…` demands what was gained for it. No test bounds that new cost.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `edge.md`, "Several tables":**

A packet on the TUN device does not show which table sent it there. So while another table than the main one is in use, the kernel notes each packet's next hop
(`next_hops_tally0_locked` in `nft list ruleset`), and `tallyd` looks up every packet there. That costs several times the CPU of forwarding it, also if the other table is only a VPN's. It drops a packet as `table_unknown` if:

- packets with its addresses, and its ports or else its protocol, have gone by two tables within a second, or have just moved to another next hop. So a flow pauses for a second when a rule or a route moves it. If it has gone by two tables, or keeps moving, this raises an alarm;
- it is IPv4, and the tables name different IPv6 gateways;
- its route, or the host's first or last rule for another table, has just come or gone; or
- it may have waited a second to be read, so that its note has expired.

If two tables share only some of their next hops, the kernel also notes each packet's source, mark, device, ports and TOS (`origins_tally0_locked`), so that a flow can fail over to any next hop of its own table.
It keeps to the shared ones if a rule for either table asks about anything else, such as users, or if its mark changes after it has been routed.
So does a flow that is translated after routing, if such a rule asks about ports, or if its sender uses several marks for that destination, or several TOS that a rule asks about.
