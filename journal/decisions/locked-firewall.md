# A firewall that fails closed

**The problem.** In 0.1.0 the kernel locked the router's tables, and a saved ruleset that held them did not load. In 0.2.0 they were put back after each change, and
[packets passed meanwhile](../bugs/fixed/flush-opens-the-egress.md), or [waited without end](../bugs/fixed/blocklist-shuts-the-egress.md).

| option | outcome |
|---|---|
| eBPF on the TUN device | Not built. It needs CAP_BPF, which neither the unit nor a container has, and runs before NAT and routing |
| A routing rule that drops what the table has not marked | Not built. Each flush would lose packets, and the host's own marks would collide |
| **A locked table whose name ends in a space** | nft prints the space, and reads the name without it. So a saved ruleset makes another table, owned by that nft, which goes when it exits |

nft's text cannot write such a name. So libnftables makes an idle draft under a plain one, and the router reads that back by netlink and sends it again under the real name. The rules stay text.
The router's own socket owns the table, so elements need no library either.

The price: `nft list table` cannot name it, and a ruleset that is saved as JSON does not load with it. That was unsafe before too: in one trial with 0.2.0 it failed with "File exists".
While nft loads a saved ruleset, the saved copy's rules apply as well. They can only drop more.

## Wrong guesses

- The draft was first `dormant` as well. nft 1.0.6 prints `flags dormant,owner` and cannot read it, so a ruleset that was saved in that moment would not have loaded.
- Notes were first trusted by the thread that follows routes as soon as they were installed. But the forwarding thread knows a packet's age only to within a turn, so it dropped the first packet in 4 cases of `test_routing_tables.py`.

## Devices by index

nft lists `iif 7` as `iif "tally0"`, which it could not load at boot, before the device exists. So the rules compare the index with a high bit set, which no name fits.

## Telling the kernel of a forged source

A TUN device carries no mark with a packet, and [only the kernel knows](../bugs/fixed/redirect-passes-spoofed.md) whether the host will take it. Only the last option was built.

| option | what it gets wrong |
|---|---|
| Drop all that is translated to the host | Honest packets for a service address go too |
| A second device for such packets | The host's own rules name the first |
| A bit in the header | IPv6 has none to spare, and in a container no rule may clear it |
| A set of sources, filled by netlink | The forwarding thread would wait for the kernel's lock, and a forger could shut the true sender out |
| **A copy with a TTL of 0 goes first, and a rule notes its addresses and the first 8 bytes of its payload** | Two writes for such a packet. A forger who guesses those bytes can stop the true packet, within a second |

The router still drops by itself what is plainly for the host, so that check does not rest on the copy.

## Wires in doubt

To refuse to start would stop transit too, would keep down a router whose address comes late, and would not help when the doubt arises later.
So the router runs, and guards the device by which the link's datagrams leave. If customers are behind it, they wait for `underlay_devices`, which the guide has always demanded there.

## Cost

Microseconds of CPU for a UDP packet of 200 bytes, in three alternate runs on a busy machine. The old programs were built as released, and the new with `-O1`, so the first three rows overstate it.

| | before | after |
|---|---|---|
| the ingress | 4.9 to 5.2 | 5.8 to 5.9 |
| the egress | 4.7 to 5.0 | 6.6 to 6.7 |
| the egress, for a source that is another router's | 4.6 to 4.9 | 8.6 to 8.7 |
| the sender, with its kernel, on a host with a policy rule | 5.3 to 5.4 | 6.5 to 6.9 |

## Edited tests

| test | before | now |
|---|---|---|
| `test_the_rules_outlast_a_flush_of_the_hosts_own_firewall` | Four changes, each undone | As in 0.1.0. `test_no_other_program_can_change_the_rules` has the four and a fifth, lets nft fail, and compares the whole ruleset |
| Two tests and one play that ran `nft list table` | | They list the ruleset |
| The tests of wires in test_egress_host.py | Two were expected to fail | They are in test_guessed_wires.py, and must pass |
| `test_packets_that_look_alike_but_came_by_two_tables...` | Their ports and flow labels differed, by which each now reaches its own site | The host gives them one port and label. The assertions are the same |

## A second reader

**Tests.** Three cases of `test_no_other_program_can_change_the_rules` **had become weaker**: they named the table without its space, so they would have passed without the lock. They now name it in JSON.
The other edited tests are as strict as before.

The play `hosts` **had begun to fail** at row 79, though nothing leaked: its check demanded a count of 5 after each flush, and the counts now outlast one. It now demands exactly 5, 10 and 15, and of the rule for wires alone.
The plays `tenants`, `firewall` and `failover` hold.

**Wires in doubt.** Guarding is a little less strict than a refusal to run. When the route to such a neighbour moves, the new device is open until the next look, a second later. That was read, not tried.
A refusal at the start would not cover that either. And a router that cuts its customers off still draws their traffic, with an alarm, where one that refused would let it fail over.
The guard also had two bugs: [multipath-wire-is-unguarded](../bugs/fixed/multipath-wire-is-unguarded.md) and [late-wire-shuts-the-uplink](../bugs/fixed/late-wire-shuts-the-uplink.md).
A link that leaves from an address which the host already has, as on `lo`, cannot be told from one behind a gateway before its wire first has an address. It needs `underlay_devices`.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `hosts.md`, "The host's own firewall":**

The kernel locks those, so a flush passes over them, and they go when `tallyd` exits. Loading the file leaves no copy of them.
A file that was saved beside 0.2.0 brings back `tallymesh_tally0` and `next_hops_tally0`, which `tallyd` removes within about a second.

Their names end in a space, which is what lets that file load. So `nft list table` cannot name them, and a ruleset that is saved as JSON (`nft -j`) loads only without them.

**From `edge.md`, "What an egress refuses":**

But a forged source could draw answers onto a wire. So if this host reaches a source by an underlay device, neither customers' packets nor ICMP errors may go to it that way for two minutes. Beyond 65,536 such sources, that goes for each new one's whole /16.

A program that answers through the mesh only by a rule on its own port, its socket's mark or its user hears a new source after about a second. A mark that the firewall sets does not count for that.
An answer passes if the host has sent that flow into the mesh in the last minute, by whatever rule, and then until the flow has been idle for three hours or leaves another way. There is room for 262,144 such flows.
A reload keeps them. After a restart, a connected socket is heard again within a second or so, unless the host's firewall marks or translates its packets.

A router that is down, or is given a new key, keeps its addresses. One that is removed or retired, or whose certificate is disowned, does not.

Only the kernel knows whom a packet is for, since NAT or a transparent proxy may turn a customer's address into the host's own, or the reverse. So a packet that passes though its source is certified to another router than its ingress shows twice on `tally0`.
The first copy has a TTL of 0, and only tells the firewall to keep the second from the host itself. In the `prerouting` hook the second has `meta priority 7475:7475`, which your own rules must not change.
A fragment with such a source keeps its whole datagram from the host, and any with the same number for a minute.
A proxy that takes packets by a policy rule hears only from sources that the host routes into the mesh, ICMP errors too, and no UDP for the router's port.
