# loopback-opens-a-moment: a stopped edge is open in IPv6 from when `lo` goes down until the watch has acted

**State:** not reached.

**Known issue:** If `lo` goes down while `tallyd` is stopped, IPv6 packets for the mesh take the default route, unencrypted, for some 30 ms. Without the package's units they do so until you run `tallyd --discard`.

**How it shows.** It is what is left of [loopback-takes-the-ipv6-discards](../fixed/loopback-takes-the-ipv6-discards.md). A second reader judged that a leak is not fixed while it is only short.

**Cause.** Linux deletes the routes with the device, and the watch can only put them back. A firewall table that outlives the router would leave no gap. That has not been tried.

**Test.** `test_nor_does_a_packet_leave_before_the_watch_has_acted` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py).
