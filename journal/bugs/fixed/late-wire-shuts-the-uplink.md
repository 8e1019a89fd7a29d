# late-wire-shuts-the-uplink: a wire without its address cut off all customers behind the default route

**State:** fixed.

**How it showed.** Found by a tester. An egress started before one of its two wires had ever had its address. None of 200 packets that came by the other link reached its customers. Without a default route by their device, they arrived.

**Cause.** It came with the guard for [wires in doubt](../../decisions/locked-firewall.md#wires-in-doubt). The route to that neighbour fell to the default route, whose device was taken for the wire.

**Fix.** That device is left alone while the link has no session and the host lacks the link's own address. `test_a_link_that_comes_up_without_its_address_is_guarded` tests the other side.

**Test.** `test_a_wire_that_has_yet_to_get_its_address_does_not_shut_the_default_route` in [test_unnamed_wires.py](../../../tests/e2e/test_unnamed_wires.py). It fails without the fix, and passes with the programs of a01601c2.

**Cost.** Behind NAT, with neither `listen` nor `underlay_devices`, the way to a neighbour is guarded only while the link is up, from a second or two after it comes up.

## The rest

A link that leaves from an address on `lo` was left out: the host has that address, so the default route's device was still taken for the wire.

**Fix.** Addresses and routes cannot tell that case from a neighbour behind the default gateway, but a session can. A device that does not hold both ends of a link is guarded only once that link has been up, and then for good.
So that the wire is not open meanwhile, the firewall looks again as the link comes up, and the host is given no packet until it has.

**Weighed.** To refuse to start while a wire is in doubt. That cuts off the same customers, and all others, and transit, for a wire that is merely late.
To go by the neighbour's first datagram: it arrives on a wire that has no address, though no answer can leave by it.

**Test.** `test_nor_does_it_if_its_link_leaves_from_an_address_on_lo` was the expected failure. The next there has the neighbour running, and then gives the wire its address.

**Cost.** When such a link first comes up, the egress drops what it would deliver for one look of the firewall, as `unfit_for_host`. A wire that is found by its subnet is remembered, so that happens once. Behind a gateway it happens after each start, until `underlay_devices` is set.
A guessed wire whose link has never been up is not guarded. That of a second circuit is guarded a second or two after the circuit comes up.
