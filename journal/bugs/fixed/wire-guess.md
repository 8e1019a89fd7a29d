# wire-guess: when a wire lost its address, the firewall took the customers' device for it

**State:** fixed.

**How it showed.** Found by a tester. The customers' subnet surrounded a wire's. The wire went down and lost its address, and the customers got nothing more from the mesh, by any link.

**Cause.** The firewall took the narrowest subnet that held the neighbour at that moment.

**Fix.** It remembers each neighbour's device, also across a restart, and does not move to another with a wider subnet.

**Second fix.** It also reads the kernel's table of neighbours. A device on which the neighbour answers ARP or neighbour discovery is its wire, however wide its subnet. One on which it was asked, and has never answered, is not.
A wire on which it has once answered stays guarded while it is silent.

**Third fix.** Anyone can answer ARP. So a known wire is given up for a wider subnet only once the link's session has lasted there too, for longer than a session outlives its wire. The wires are also saved at the very first start, and not a second later.

**Narrowed.** A neighbour on a device without ARP now makes `tallyd --check` fail, and raises an alarm, until `underlay_devices` is set. See [unnamed-wires](../../decisions/unnamed-wires.md).

**Fourth fix.** While a wire is in doubt, the device by which its datagrams leave is guarded too. Customers behind that device get nothing until the operator answers the alarm.

**Tried.** On a device without ARP, a session that lasts was taken as proof enough. A wire that had moved to such a device then leaked 0 of 200 packets after 13 s, where it leaks all. But a session does not show which device carries it.
With customers on such a device, the wire deleted, and the link going on through a gateway, the customers got 0 of 200, where they get all. That is the first bug again, so it was not kept. Nothing was tried for a wire that has never had its address: no session exists then, to tell by.

**Test.** `test_nor_does_it_when_the_wire_loses_its_address_or_after_a_restart_then` in tests/e2e/test_guessed_wires.py. `test_nor_does_it_when_the_wire_has_yet_to_get_its_address` and `test_a_wire_that_moves...[on]` fail without the second fix, and now wait for the firewall's next look.
`test_a_wire_that_moves...[off]` fails with the programs of a01601c2. `test_proxy_arp_does_not_pass_for_a_wire_that_has_never_had_its_address` was the expected failure.

**Cost.** A file, `wires`, in the state folder. A wire that moves to a wider subnet is open until its session has lasted some 7 s (12 s at the longest `dead_time_ms`); the other correction takes up to a second. A wire whose neighbour has never answered is open until it does.

**Second reader.** A tester reran the first case on real routers, and it passes. Two cases were left: a wire that has yet to get its address, and one that moves, which came with the first fix. Addresses alone do not tell those apart, which led to the second fix.
Another found that the second fix brings the first case back if the customers' gateway merely has proxy ARP: 0 of 200 packets reached them, and all 200 without it. That led to the third fix, without which `test_nor_does_it_when_the_customers_gateway_has_proxy_arp` fails.
A third tester watched that case for 20 s, through reloads, with the wire deleted, and across a pause of 12 s: the customers' device was never taken. A wire that moved under a running router was guarded after 5.8 s.

The guard for wires in doubt had [a second reader](../../decisions/locked-firewall.md#a-second-reader) too.

## The rest

**Fix.** That of [late-wire-shuts-the-uplink](late-wire-shuts-the-uplink.md#the-rest), with its cost. The customers' device does not hold the link's own address, so an answer to ARP there counts only once the link has been up.

**Test.** `test_proxy_arp_does_not_pass_for_a_wire_that_has_never_had_its_address` now passes.
