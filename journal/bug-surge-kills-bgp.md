# surge-kills-bgp: one source's surge ended the routers' iBGP session

**State:** partly fixed; the rest was not reached.
**Known issue:** A customer whose surge is marked CS6 can still crowd out the routers' BGP, and that ingress's rescued customers, if the host answers it with TCP resets or translates its source, or if it forges the host's IPv6 address.

**How it showed.** Found by a tester, with the guide's set-up. A source at the ingress sent three times what a link carries. The iBGP session across the mesh expired 2 to 4 times in 120 s, and a customer of 50 packets a second had no route for 8 to 24 s of those. A named customer's expedited surge also ended it once.

**Cause.** The host's own packets were part of the customer `other`, and shared the surge's line and its loss.

**Fix.** TCP and UDP that come from one of the host's own addresses and are marked CS6, as routing daemons mark theirs, go with the rescued from the first packet. No surge gets into that line by itself. To expedite them would not do against an expedited surge, nor to protect them against a protected one. ICMP is left out, since anyone can have the host answer with that mark.

**Test.** `test_a_customers_surge_spares_what_the_hosts_routing_daemon_sends`, with an ordinary and an expedited surge. In the tester's two cases, run once each, the session now holds. The customer loses some of its first 10 s (7%, and 22% beside the expedited surge, with one second of nothing), and nothing afterwards.

**Cost.** Such packets have a run of their own on each route, and a table that BGP sends shares the line with that ingress's rescued customers. The session still shares the loss of a surge by a customer that an attacker has just harmed, or by one that forges the host's IPv6 address; and a router that is short of CPU sheds these packets like any.

**Second reader.** A tester got a customer's surge into that line in three ways: SYNs marked CS6 to a closed port of the host, whose resets take the mark; UDP marked CS6 through the host's source NAT; and the host's IPv6 address, forged. Of 200 packets sent as a routing daemon's, 96, 27 and 32 arrived, and all 200 when the surge was unmarked. `test_the_resets_that_a_customer_draws_from_the_host_spare_its_routing_daemon` is expected to fail.
