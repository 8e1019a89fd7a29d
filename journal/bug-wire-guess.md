# wire-guess: when a wire lost its address, the firewall took the customers' device for it

**State:** fixed.

**How it showed.** Found by a tester. The customers' subnet surrounded a wire's. The wire went down and lost its address, and the customers got nothing more from the mesh, by any link.

**Cause.** The firewall took the narrowest subnet that held the neighbour at that moment.

**Fix.** It remembers each neighbour's device, also across a restart, and does not move to another with a wider subnet.

**Test.** `test_nor_does_it_when_the_wire_loses_its_address_or_after_a_restart_then` in tests/e2e/test_egress_host.py.

**Cost.** A file, `wires`, in the state folder. A neighbour that keeps its address but really moves to another device with a wider subnet needs `underlay_devices`. So does this layout while the wire has never yet had an address.

**Second reader.** None yet.
