# container-needs-protocols: the firewall needed /etc/protocols

**State:** fixed.

**How it showed.** Found by a tester. In an image without that file, `tallyd` did not start, and pointed at CAP_NET_ADMIN.

**Cause.** libnftables looks up `tcp`, `udp`, `sctp` and `ipv6-icmp` there, where they stand as values.

**Fix.** The firewall and the two tables that note next hops give those protocols by number.

**Test.** `test_a_router_needs_no_names_of_protocols` in [test_service.py](../../../tests/e2e/test_service.py), which fails with the programs of 6ca0de75. The router of [test_tables_fail_over.py](../../../tests/e2e/test_tables_fail_over.py) lacks the file too.

**Cost.** None.
