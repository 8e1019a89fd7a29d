# spoofed-peer: packets reached a host in the name of its BGP peer

**State:** fixed.

**How it showed.** A convicted router's packet reached an egress's host with the source address of its iBGP peer, and a TTL of 255.

**Cause.** Nothing compared a packet's source with its ingress, which is authenticated.

**Fix.** For packets to the host's own addresses only: the egress drops a source that is certified to other routers than the ingress (`Egresses::is_spoofed`), and the firewall drops one that the host does not route into the mesh, such as an external peer's.

**Test.** `test_a_convicted_router_cannot_speak_to_a_routers_host_as_its_bgp_peer` in tests/e2e/test_egress_host.py, which fails without the fix, and `EgressesTest.OnlyTheOwnersOfAnAddress...`. The first case now hears only the attacker's true address.

**Cost.** A lookup for each delivered packet. A router's own addresses cannot be reached through the mesh from a source that it would answer by another way. A new address is guarded after up to a second. Those of a `local` route count as its own, so a service on them hears no certified source by another ingress than its owner.

**Second reader.** IPv6, IPv4-mapped and zero sources are refused. An address that the host has by `ip route add local` was not known as its own, and heard 200 of 200 forged packets: the local table is now followed too (`test_an_address_that_the_host_has_by_a_local_route...`). The firewall also dropped honest ICMP errors for the host from addresses outside the mesh, and now lets them in.
