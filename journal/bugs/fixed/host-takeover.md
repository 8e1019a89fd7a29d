# host-takeover: one packet changed another router's host routes

**State:** fixed.

**How it showed.** A convicted router sent one IPv6 router advertisement to an egress. Its kernel took a default route and a route to a neighbour's underlay address into the mesh, and the link stayed down.

**Cause.** `deliver` wrote whatever an ingress had sealed into the TUN device.

**Fix.** `deliver` drops link-local sources. The firewall of [laundering](laundering.md) also drops ICMP redirects, broadcasts and multicasts for the host.

**Test.** `test_a_convicted_router_cannot_change_the_routes_of_another_routers_host` and `test_a_routers_host_hears_no_redirect_and_no_broadcast_from_the_mesh` in tests/e2e/test_egress_host.py. Both fail without their fix. The first case, with a stream beside it, now loses nothing. Two cases of `test_hostile_input.py` demanded that such packets arrive, and were [turned round](../../runs/check-review.md).

**Cost.** No link-local, broadcast or multicast protocol runs across the mesh.

**Second reader.** Looked for other ways to a host's routes. Redirects and broadcasts still reached the host after the first mend, and are now dropped.

A second reader of the firewall sent an ICMP "too big" that quoted a link's datagram, and the host lowered its MTU to that neighbour, in both families. Errors from the mesh about a neighbour's address are now dropped, and so are IPv6 errors in fragments, which hide the quote (`test_an_error_from_the_mesh_cannot_shrink_a_wires_mtu` and the next; they failed before). An error about any other address is believed, as on the Internet.
