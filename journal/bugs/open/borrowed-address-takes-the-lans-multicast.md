# borrowed-address-takes-the-lans-multicast: an edge's multicast and broadcast went to `tally0`

**State:** partly fixed; the rest was not reached.

**Known issue:** If an edge has no certified IPv4 address on `lo`, and has NAT or a route into the mesh that names no source, `tally0` borrows its LAN's address. A program that names the LAN by that address then cannot multicast or broadcast there. Put a certified address on `lo`.

**How it showed.** Found by a tester, with the default settings. Once `tallyd` ran, such a program could not join a group, send to one, or broadcast: 0 of 10 each.

**Cause.** `tally0` always borrowed the address. To find a device by an address, the kernel takes the one that got it last.

**Fix.** It borrows freely only from `lo`. Otherwise the router's own routes name the source, and the device borrows only once something else needs its address: a `masquerade` or `redirect` rule, a `nat` table of `iptables-legacy`, or another program's route into the mesh that names no source. The tester's case now gives 10 of 10 each.

**A wrong guess.** The plan was to borrow only for NAT. But BGP's routes then take the host's first address, which may be a wire's, as [once before](../fixed/host-uses-the-placeholder.md). Three earlier tests ask for the certified one.

| weighed for the rest | why not |
|---|---|
| Add the LAN's address again, so that it is the last | It changes the host's own device, and takes its routes along |
| Borrow only if the kernel would choose another address | It goes by an order of devices that no dump promises |
| An address that is only `tally0`'s | Only the operator knows which is free. That is the remedy above |

**Test.** `test_a_program_that_names_its_lan_by_the_certified_address_gets_that_lan` in [test_tun_address.py](../../../tests/e2e/test_tun_address.py) fails with 0.4.0. The next test there is the expected failure. `iptables-legacy` was not at hand, and is untested.

Two earlier tests changed. One added a NAT rule to a running router and asked at once: it now adds the rule first, and its sibling, which waits for the address, covers `lan` too.
The other looked for the address on `tally0`, and now looks for it on the routes, as it did in IPv6. It still asks the kernel, and pings.

**Cost.** The host's first NAT rule is served about a second late. Until it has such a rule, a host with no address on `lo` has its rules read at each look, and twice the routes in IPv4.

**Tried by a tester.** The deletion of any route by a nexthop object, as FRR's are, made the device borrow. That is mended: `test_so_it_does_after_a_route_by_a_nexthop_object_on_that_lan_has_gone`.
As second reader: the test of the routes' source is as strict as before. The NAT test is not, and [hid a new bug](first-nat-rule-is-served-late.md), whose two tests now ask what it asked.
Upgrades from 0.4.0 with the device held kept the routes of FRR and of BIRD, with a source and without. With `icmp_errors_use_inbound_ifaddr`, errors now come from a wire's address, and arrive.
