# wire-guess: when a wire lost its address, the firewall took the customers' device for it

**State:** partly fixed.
**Known issue:** Unless `underlay_devices` names the wires, customers whose subnet surrounds a wire's get nothing from the mesh until that wire has first had its address, and a wire that moves to another device with a wider subnet is not guarded against a flood.

**How it showed.** Found by a tester. The customers' subnet surrounded a wire's. The wire went down and lost its address, and the customers got nothing more from the mesh, by any link.

**Cause.** The firewall took the narrowest subnet that held the neighbour at that moment.

**Fix.** It remembers each neighbour's device, also across a restart, and does not move to another with a wider subnet.

**Test.** `test_nor_does_it_when_the_wire_loses_its_address_or_after_a_restart_then` in tests/e2e/test_egress_host.py.

**Cost.** A file, `wires`, in the state folder. A neighbour that keeps its address but really moves to another device with a wider subnet needs `underlay_devices`. So does this layout while the wire has never yet had an address.

**Second reader.** A tester reran the first case on real routers, and it passes. Both remainders are real, and have tests that are expected to fail: `test_nor_does_it_when_the_wire_has_yet_to_get_its_address` and `test_a_wire_that_moves_to_a_device_with_a_wider_subnet...`. The second came with the fix, and `tallyd --check` does not warn of it. Addresses alone do not tell it from the first case; to ask on which device the neighbour answers was not tried.
