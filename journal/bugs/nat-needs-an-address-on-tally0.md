# nat-needs-an-address-on-tally0: `masquerade` and `redirect` fail if the certified address is on a device with a late name

**State:** tried and failed.
**Known issue:** If a host's certified IPv4 address is on a device whose name sorts after `tally0`, such as `vlan10`, then `redirect` of packets from the mesh loses them, and `masquerade` into the mesh may take a wire's address. Put a certified address on `lo` or `tally0`, or use `snat` and `dnat`.

**How it showed.** It is what is left of [host-uses-the-placeholder](host-uses-the-placeholder.md).

**Cause.** Both take an address of the device, and `tally0` may not borrow that one: of the devices that have an address, FRR takes the first by name.

**Tried.** To borrow it all the same mends both. But over an IPv4 session FRR then gives the customer the IPv6 next hop of `tally0`, as in [frr-takes-tally0-for-the-lan](frr-takes-tally0-for-the-lan.md).

**Test.** `test_so_it_does_if_that_is_on_a_device_with_a_later_name` in [test_tun_address.py](../../tests/e2e/test_tun_address.py) is expected to fail.
