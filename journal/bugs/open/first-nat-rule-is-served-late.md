# first-nat-rule-is-served-late: `tally0` lacks an address for a second after a host's first NAT rule

**State:** partly fixed; the rest was not reached.

**Known issue:** If an edge has no certified IPv4 address on `lo`, its first `masquerade` or `redirect` rule loses packets for about a second, or ten beside a full table. With no such rule, and both `route_localnet` and `icmp_errors_use_inbound_ifaddr`, its ICMP errors into the mesh are lost. Put a certified address on `lo`.

**How it showed.** Found by a tester of [the change in borrowing](borrowed-address-takes-the-lans-multicast.md), which brought it. A customer's UDP flow ran while the rule was added. With 0.4.0, all of its next 552 packets arrived. Now none did, for as long as it ran.

**Cause.** Until the next look `tally0` has only its placeholder, so the kernel takes the host's first address, here a wire's. The flow kept that after the device had borrowed the right one. The packaged service cannot read the two kernel settings.

**Fix.** When the device borrows for NAT, the router makes the kernel forget those flows: it gives the device an address whose far end is the wrong one, and takes it away. Their next packet is translated afresh. That serves a device like `vlan10` too, where 0.4.0 had the same fault.
It goes by the first address that the kernel lists. If the kernel chose another, as it may after a device has come from another namespace, the flow stays as it is.

**Weighed for the rest.** To borrow always, as 0.4.0 did, takes the LAN's multicast from every such host, and for good.

**Test.** `test_a_flow_that_began_before_the_device_had_borrowed_it_gets_it_too` in [test_tun_address.py](../../../tests/e2e/test_tun_address.py) fails without the fix. The next test there is the expected failure. The ICMP errors have none.

**Tried by a second tester,** on real routers. A flow that the first rule does not match lost none of 2,500 packets while the device borrowed, in four runs, on `lan` and on `vlan10`. No address or route was left behind, and none changed afterwards.
