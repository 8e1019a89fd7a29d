# multipath-wire-is-unguarded: of two ways to a neighbour, the firewall guarded one that the link did not take

**State:** fixed.

**How it showed.** Found by a tester. A neighbour was behind two gateways, the host hashed by ports, and `underlay_devices` was not set. With two of six seeds for the hash, the link's datagrams left by the device that was open.

**Cause.** The kernel was asked for one next hop, without the link's ports.

**Fix.** Each device of that route is guarded.

**Test.** `test_each_device_of_a_multipath_route_to_a_neighbour_is_guarded` in [test_unnamed_wires.py](../../../tests/e2e/test_unnamed_wires.py). One of its two cases fails without the fix.

**Cost.** Customers behind any of those devices wait for `underlay_devices`.

**Second reader.** An IPv6 route and a nexthop group are guarded too. With `net.ipv4.nexthop_compat_mode=0`, only one of a group's two devices is: 200 of 200 packets left by the other. With the programs of a01601c2, neither is.
