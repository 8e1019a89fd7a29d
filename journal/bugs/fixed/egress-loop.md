# egress-loop: a scan of unused addresses took the egress's whole core

**State:** fixed.

**How it showed.** 20,000 packets a second for an unused address of an egress's prefix made 1.8 million reads in 10 s, and cost its own customers 8 to 9%.

**Cause.** A packet whose egress was this router was handed back to the host that had just routed it here, until its TTL ended.

**Fix.** It is dropped as `no_route`.

**Test.** `test_a_packet_for_an_unused_address_does_not_go_round_at_the_egress` and `test_nor_does_one_that_enters_there` in tests/e2e/test_egress_host.py. Without the fix 200 packets are written 51,000 times. The first case now loses 0.0%. Its test depended on speed, and was replaced by these counts.

**Cost.** Such a packet draws no ICMP answer.

**Second reader.** Tried a packet from the egress's own customer, which no firewall rule covers: it is read once.
