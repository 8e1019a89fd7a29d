# borrowed-address-breaks-frr: after a stop and a start, FRR announced a next hop that nobody could use

**State:** fixed.

**How it showed.** Found by a tester. 40 s after `tallyd` was stopped and started, FRR still announced `::ffff:10.2.0.1` as its IPv6 next hop, and no ping was answered.

**Cause.** The TUN device borrowed the peering address, and FRR forgets that address when the copy goes.

**Fix.** No address is borrowed. The routes into the mesh name a source: see [own-routes](../../decisions/own-routes.md).

**Test.** `test_frr_announces_its_ipv6_address_as_the_next_hop_after_a_stop_and_a_start` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py).

**Cost.** A routing daemon's routes do not get that source by themselves. [The guide](../../../docs/install/hosts.md#beside-a-routing-daemon) has the lines for FRR and BIRD.
The upgrade itself takes the borrowed address away, with the device held or not, so FRR must be restarted once after it. A second reader saw the IPv6 routes stay away until then.
