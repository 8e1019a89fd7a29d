# egress-leaks-by-a-shared-uplink: an egress whose LAN is down still sends in the clear by some uplinks

**State:** not reached.

**Known issue:** If an egress's LAN is down, the mesh's packets for it still leave by the default route, unencrypted, where that device also has a certified address of either family, or a route in any table that overlaps the router's prefixes. A second table's default route counts. Let `routes` cover the router's own prefixes, as the guide's do.

**How it shows.** Found by a tester of [egress-without-its-lan](../fixed/egress-without-its-lan.md). With the LAN down, 4 of 4 addresses leaked in each of three hosts: one with `default` in table 100 too, as for source routing; one with an IPv6 address of its own /48 on the uplink; and one with 0.0.0.0/1 that way. Without those, none did.

**Cause.** Any such route or address marks the whole device as a way to customers, for all prefixes and both families. The rule is also missing until the routes have been read after a start.

| weighed | why not |
|---|---|
| Pass over other tables' default routes | `ip rule add iif tally0 table 100` makes such a route the way to the customers, and that host works now |
| Judge each family apart | It cuts off [more hosts](uplink-rule-drops-in-silence.md) that work now |

**Test.** `test_not_by_an_uplink_that_has_more_than_the_main_default_route` in [test_uplinks.py](../../../tests/e2e/test_uplinks.py).
