# blocklist-freezes-the-routes: a large set in the host's firewall kept new routes from being followed

**State:** fixed.

**How it showed.** Found by a tester. On such a host as in [blocklist-shuts-the-egress](blocklist-shuts-the-egress.md), 430 to 500 of 500 packets went by the main table, 3 to 8 s after a rule had chosen another.

**Cause.** The thread that follows routes also installed the kernel's notes, and waited for the library. Without notes, packets were let through.

**Fix.** The notes have a thread of their own, for which the routes wait a second at most. A packet whose table is in doubt is dropped while there are no notes.

**Test.** `test_a_large_set_in_a_firewall_that_keeps_changing_holds_up_neither_packets_nor_routes` in [test_host_firewall.py](../../../tests/e2e/test_host_firewall.py), which fails with the programs of a01601c2. There it stops at the packets, so only the tester's script has shown the routes frozen.

**Cost.** None: that thread replaces two that watched the tables.
