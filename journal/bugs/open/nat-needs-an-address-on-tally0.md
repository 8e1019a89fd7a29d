# nat-needs-an-address-on-tally0: `masquerade` and `redirect` fail if the certified address is on a device with a late name

**State:** partly fixed; the rest was not reached.
**Known issue:** If a host runs FRR or `iptables-legacy`, and its certified IPv4 address is on a device whose name sorts after `tally0`, such as `vlan10`, then `redirect` of packets from the mesh loses them, and `masquerade` into the mesh may take a wire's address. Beside FRR that raises an alarm. Put a certified address on `lo` or `tally0`, or use `snat` and `dnat`.

**How it showed.** It is what is left of [host-uses-the-placeholder](../fixed/host-uses-the-placeholder.md).

**Cause.** Both take an address of the device, and `tally0` did not borrow that one: of the devices that have an address, FRR takes the first by name.

**Tried.** To borrow it always mends both. But over an IPv4 session FRR then gives the customer the IPv6 next hop of `tally0`, as in [frr-takes-tally0-for-the-lan](../fixed/frr-takes-tally0-for-the-lan.md).

**Fix.** The device borrows it while nftables has such a rule, unless FRR has been seen in this run. FRR shows by zebra's socket, or by its first nexthop object, at which the address is given back at once: a session would keep the wrong next hop.
A host with both gets an alarm that names the remedy.

| weighed | why not |
|---|---|
| Borrow whenever FRR is absent | Every host with FRR would then depend on that race at each boot, and not only those that translate |
| Go by a listener on port 179 | BIRD has one too, and FRR opens it only just before its first session |
| Borrow the device's IPv6 addresses too, so that FRR's mistake is harmless | FRR [forgets an address when its copy goes](../fixed/borrowed-address-breaks-frr.md) |
| Translate to a placeholder, and rewrite that | Answers must be rewritten only for the translated flows, whose ports may clash with the host's own |

**Test.** In [test_tun_address.py](../../../tests/e2e/test_tun_address.py), `-k later_name` fails without the fix. `-k beside_frr` asserts the alarm, and is the expected failure.

**Cost.** Such a host, and no other, has all its IPv4 rules read at each look at its routes. A new rule is served about a second late.

**What is left.** The kernel takes the address from the list of `tally0`, and FRR reads the same list. So one of the two is wrong if FRR has an IPv4 session from that address that carries IPv6.
Without such a session borrowing would do no harm, but the kernel does not show that, and one may be configured at any time.
