# blocklist-shuts-the-egress: a large set in the host's firewall stopped all packets from the mesh

**State:** fixed.

**How it showed.** Found by a tester. With 200,000 prefixes in a set, a port without carrier, and a new rule each second, nothing reached the customers for 21 to 23 s.

**Cause.** To add one element, libnftables reads those of every set on the host, and begins again at each change. Meanwhile nobody read the kernel's notices, and packets waited while one was unread.

**Fix.** The table is locked, so forwarding asks nothing of the firewall. Elements are read and added by netlink, without the library.

**Test.** `test_a_large_set_in_a_firewall_that_keeps_changing_holds_up_neither_packets_nor_routes` in [test_host_firewall.py](../../../tests/e2e/test_host_firewall.py), which fails with the programs of a01601c2.

**Cost.** None known.
