# linkdown-route: the host gets no answers by a backup route through the mesh

**State:** fixed.

**How it showed.** A customer's port lost its carrier, and the kernel took the backup route into the mesh. None of 20 pings from the router's host was answered.

**Cause.** It was first put down to the copy of the routes, which does not read `RTNH_F_DEAD`. But the copy passes over routes by other devices anyway, and all 20 pings left.
The answers were dropped by the firewall's rule that a packet for the host must come from a source which the host routes into the mesh: its counter showed 20. nftables' `fib` still finds the dead route.

**Fix.** That rule keeps a stranger from posing as a peer of the host, so it could not just go. While some port has no carrier, a pair of addresses also passes for 3 s once the host has really sent to it through the mesh.
Sources that the rule refuses are noted, and each second tallyd asks the kernel's real lookup about them. All of that is forgotten within a second of any change of carrier. IPv6's `fib` needs none of it.

**Test.** `test_a_backup_route_through_the_mesh_serves_while_a_port_has_no_carrier` and the next in tests/e2e/test_ordinary_hosts.py.
