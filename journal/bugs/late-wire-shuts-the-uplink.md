# late-wire-shuts-the-uplink: a wire without its address cut off all customers behind the default route

**State:** partly fixed; the rest was not reached.
**Known issue:** Without `underlay_devices`, if a link leaves from an address on `lo` and its wire has never had an address, customers behind the default route get nothing from the mesh until it has one.

**How it showed.** Found by a tester. An egress started before one of its two wires had ever had its address. None of 200 packets that came by the other link reached its customers. Without a default route by their device, they arrived.

**Cause.** It came with the guard for [wires in doubt](../locked-firewall.md#wires-in-doubt). The route to that neighbour fell to the default route, whose device was taken for the wire.

**Fix.** That device is left alone while the link has no session and the host lacks the link's own address. `test_a_link_that_comes_up_without_its_address_is_guarded` tests the other side.

**Test.** `test_a_wire_that_has_yet_to_get_its_address_does_not_shut_the_default_route` in [test_unnamed_wires.py](../../tests/e2e/test_unnamed_wires.py). It fails without the fix, and passes with the programs of a01601c2. The next there is the expected failure.

**Cost.** Behind NAT, with neither `listen` nor `underlay_devices`, the way to a neighbour is guarded only while the link is up, from a second or two after it comes up.
