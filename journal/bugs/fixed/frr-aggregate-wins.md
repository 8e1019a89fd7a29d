# frr-aggregate-wins: FRR's aggregate-address cut its host off from the mesh

**State:** fixed.

**How it showed.** Found by a tester. An edge routed 10.0.0.0/8 into the mesh, and announced it with `aggregate-address`. bgpd installed a black hole for it, and none of 10 pings crossed. In 0.2.0 all did.

**Cause.** The fix of [last-resort-wins](last-resort-wins.md) knew FRR's null routes only by staticd's protocol number.

**Fix.** A discarding route of any of FRR's daemons is a last resort.

**Test.** `test_the_null_route_of_a_bgp_aggregate_loses` in [test_last_resorts.py](../../../tests/e2e/test_last_resorts.py), with a real bgpd. OSPF's `area range` was not run.

**Cost.** A black hole that BGP has learned for just a prefix of `routes` loses too, as in 0.2.0. One for a longer prefix wins. The fix caused [black-hole-feed-burns-a-core](black-hole-feed-burns-a-core.md).

**A second reader** checked the edit to `test_a_route_of_frr_to_the_same_prefix_wins_even_a_floating_one`: it only keeps FRR's folder alive.
