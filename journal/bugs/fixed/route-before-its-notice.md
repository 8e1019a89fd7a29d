# route-before-its-notice: a packet by a route that was just being added reached another tenant

**State:** fixed.

**How it showed.** A tester's run of `promise-check` broke row 75. With one tenant's route added and deleted every 20 ms under 7,000 packets a second, 1, 5, 0, 0, 1 and 1 of its packets came out at the other's site, in about 860 adds each.
With a01601c2 it was 0, 0, 0, 0, 4 and 4.

**Cause.** By reading, the kernel uses a route before it sends its notice. [The check of a lone answer](first-policy-rule.md) began only with that notice. A test that holds the notice back shows the same.

**Fix.** On a host with another table, every packet is checked against the kernel's notes. That had been tried, let none stray in six runs, and was put aside for its cost and for two missed alarms. It needed three more things.

| with the bare check | so |
|---|---|
| Each flow that a route moves would raise the alarm | A move raises it only after 2 s of refusals with no change of route |
| Two tenants behind one translated address have both next hops noted for it, so blue's packet passed on red's note | The note of its ports must agree too |
| Where a multipath route hashes by ports, a ping was dropped whenever another flow of its hosts took a new next hop | IPv4 notes have the protocol |

The kernel itself strays in IPv6: with no daemon, 1 of 220,230 packets took the main table while its own route came and went. With an `unreachable` rule behind the tenant's, none of 230,417 did.
That is too few to prove the remedy, but the rule is needed anyway for when the table's routes go, and [the guide](../../../docs/install/hosts.md#several-tables) has it.

**Test.** [test_late_notices.py](../../../tests/e2e/test_late_notices.py), in both families, and the three tests after `test_nor_do_any_that_have_just_moved…` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py).

**Cost.** On any host with a rule for another table, even a VPN's, each packet takes three questions to the kernel. With two, [it was 11 µs a packet for 4](../../decisions/routing-tables.md#while-routes-change).
A flow there pauses for a second when its route moves. So may IPv4 fragments, when a multipath route that hashes by ports takes a flow of the same hosts to a new next hop.

**Beyond the check,** by argument, and never seen. Both need a packet in the microseconds before a notice.

- The host's first rule for another table, if it comes within milliseconds after that table's first route. The guide puts the rules first.
- A packet without ports that looks like another tenant's, if its route was deleted less than a second before.
