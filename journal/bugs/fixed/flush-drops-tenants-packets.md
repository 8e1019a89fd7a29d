# flush-drops-tenants-packets: a reload of the host's firewall dropped packets whose tables differ

**State:** fixed.

**How it showed.** Found by a tester. Through 20 reloads, 716 to 960 of 15,000 packets were dropped as `table_unknown`, with a false alarm.

**Cause.** The flush took the kernel's notes of next hops with it.

**Fix.** That table is locked too: see [locked-firewall](../../decisions/locked-firewall.md).

**Test.** `test_a_flush_of_the_hosts_firewall_costs_no_site_a_packet` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py), which fails with the programs of a01601c2.

**Cost.** As for [flush-opens-the-egress](flush-opens-the-egress.md).
