# uplink-tables-drop-all: with a table for each next hop of a multipath route, all of a pair's flows were dropped

**State:** fixed.

**How it showed.** Found by a tester. 0 of 1,000 IPv6 packets in 20 flows arrived, with a false alarm.

**Cause.** The kernel hashes by the flow label too, or by ports if told to. Its next hops were noted by addresses alone, so the pair seemed to have gone by every table.

**Fix.** An IPv6 note holds 16 bits of the flow label. TCP and UDP are noted by their ports as well, and that note is asked where the first leaves doubt.

**Test.** `test_flows_of_a_multipath_route_pass_beside_a_table_for_each_next_hop` in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py), which fails with the programs of a01601c2.

**Cost.** Where notes are kept, the kernel makes two for a TCP or UDP packet: see [locked-firewall](../../decisions/locked-firewall.md#cost).
