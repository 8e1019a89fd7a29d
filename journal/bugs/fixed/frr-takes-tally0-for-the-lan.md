# frr-takes-tally0-for-the-lan: FRR gave an IPv6 customer the TUN device's next hop

**State:** fixed.

**How it showed.** Found by a tester. A BGP customer on `vlan10` was given the link-local address of `tally0` as its next hop, and none of its pings was answered.

**Cause.** FRR finds a session's device by its local address, which the TUN device had borrowed.

**Fix.** That of [borrowed-address-breaks-frr](borrowed-address-breaks-frr.md).

**Test.** `test_frr_gives_a_customer_the_next_hop_of_the_customers_own_device` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py).

**Cost.** As there.
