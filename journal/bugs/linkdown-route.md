# linkdown-route: the host gets no answers by a backup route through the mesh

**State:** not reached.
**Known issue:** With `ignore_routes_with_linkdown=1`, while a port has no carrier, packets for the router's own host from that port's prefixes are dropped, though a backup route leads there through the mesh. Customers' packets pass.

**How it showed.** A customer's port lost its carrier, and the kernel took the backup route into the mesh. None of 20 pings from the router's host was answered.

**Cause.** It was first put down to the copy of the routes, which does not read `RTNH_F_DEAD`. But the copy passes over routes by other devices anyway, and all 20 pings left.
The answers were dropped by the firewall's rule that a packet for the host must come from a source which the host routes into the mesh: its counter showed 20. nftables' `fib` still finds the dead route.

**What is left.** That rule keeps a stranger from posing as a peer of the host, so it cannot just go. A routing daemon that withdraws the port's route, or setting the port down, avoids the bug.

**Test.** `test_a_backup_route_through_the_mesh_serves_while_a_port_has_no_carrier` in tests/e2e/test_ordinary_hosts.py.
