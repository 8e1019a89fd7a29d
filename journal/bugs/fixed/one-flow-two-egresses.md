# one-flow-two-egresses: on a multipath route, one flow's packets came out at two routers

**State:** fixed.

**How it showed.** Found by a tester. Two egresses led to one anycast service, and the client's last link had a small MTU. 8 of 20 downloads hung, as "fragmentation needed" went to the server that did not have the connection. For 7 of 20 UDP flows, small and fragmented datagrams parted.

**Cause.** The next hop was chosen by a hash with the ports. Fragments and errors have none.

**Fix.** It is chosen by the two addresses, and for an ICMP error by those of the packet that it quotes, reversed. Linux does that by default. Within the mesh, routes are still chosen by flow.

**Test.** `test_the_fragments_of_a_flow_and_the_errors_about_it_come_out_at_its_egress`, in `tests/e2e/test_kernel_routes.py`. The tests of shares there now vary the destination, and not the port; their limits are the same.

**Cost.** All traffic between two addresses takes one egress, whatever `fib_multipath_hash_policy` says. Three more multiplications for each packet at the ingress.

**Second reader.** A tester sent real packets to 100 addresses of each family behind a multipath route. They split 56 to 44 and 52 to 48, and each came out at the egress that the ingress had named for it. Errors behind IPv6 extension headers were not tried.
