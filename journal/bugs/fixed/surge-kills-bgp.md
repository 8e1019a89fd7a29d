# surge-kills-bgp: one source's surge ended the routers' iBGP session

**State:** fixed.

**How it showed.** Found by a tester, with the guide's set-up. A source at the ingress sent three times what a link carries. The iBGP session across the mesh expired 2 to 4 times in 120 s, and a customer of 50 packets a second had no route for 8 to 24 s of those. A named customer's expedited surge also ended it once.

**Cause.** The host's own packets were part of the customer `other`, and shared the surge's line and its loss.

**Fix.** TCP and UDP that come from one of the host's own addresses and are marked CS6, as routing daemons mark theirs, go with the rescued from the first packet. A surge gets into that line only if it is [rescued](bad-wire-then-surge.md). To expedite them would not do against an expedited surge, nor to protect them against a protected one. ICMP is left out, since anyone can have the host answer with that mark.

**Second fix.** Only the kernel knows who sent a packet, so the firewall does the telling. After every translation, TCP or UDP that enters the mesh from one of the host's addresses keeps CS6 only if a program's socket sent it, and it is no SYN-ACK.
That was not enough, as the reset for a stray ACK counts as the listener's. So TCP for the host loses that mark too, behind the host's own filters, and the kernel has none to copy.
An IPv6 address that the host lists but cannot use, as when a customer has claimed it, is no longer its own.

**Test.** `test_network_control.py`: before the second fix, each of its marked surges cut the daemon off after one packet of 100. Also `test_a_customers_surge_spares_what_the_hosts_routing_daemon_sends`, with an ordinary and an expedited surge. In the tester's two cases, run once each, the session now holds. The customer loses some of its first 10 s (7%, and 22% beside the expedited surge, with one second of nothing), and nothing afterwards.

**Cost.** Such packets have a run of their own on each route, and a table that BGP sends shares the line with that ingress's rescued customers. A router that is short of CPU sheds these packets like any.
A daemon's SYN-ACK waits with the customers' packets, as does all of a daemon in a container behind the host's NAT. A customer's CS6 is cleared if its source is translated to the host's. The firewall has two more hooks, whose cost was not measured.
A program on the host that itself marks its answers to strangers CS6 is taken for a routing daemon, and the guide says so.

**Second reader.** A tester got a customer's surge into that line in three ways: SYNs marked CS6 to a closed port of the host, whose resets take the mark; UDP marked CS6 through the host's source NAT; and the host's IPv6 address, forged. Of 200 packets sent as a routing daemon's, 96, 27 and 32 arrived, and all 200 when the surge was unmarked. That led to the second fix.

A tester compared the test of resets after its move to `test_network_control.py`: the surge and both checks are the same, and it has lost its mark.
