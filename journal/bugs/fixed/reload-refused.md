# reload-refused: changes that the guide makes with a reload were refused

**State:** fixed.

**How it showed.** Found by a tester, and by another. A reload was refused after a link with `addresses` was added, after a router with an IPv6 address was, and after a router's last prefix was taken.

**Cause.** `tally keygen` derives `listen`, `datagram_bytes` and `tun` from the map, and none could change without a restart.

**Fix.** A reload moves the socket to another address of the same port. Without `tun` it removes the device's routes, and leaves the device until the next restart. `datagram_bytes` [stays as it is](mixed-datagram-bytes.md). `tally keygen` names the routers that still need a restart, as for a first prefix.

**Test.** `test_a_reload_takes_a_link_with_addresses...` and `test_a_reload_takes_a_routers_last_prefix` in tests/e2e/test_underlay.py.

**Cost.** What the old socket holds at a move is sent again by link repair.

**Second reader.** A tester moved a real router's socket 30 times by reloads, among one address, all IPv4 addresses and both families, under a stream. None of 3,736 packets was lost, and the link stayed up. Both tests fail on the older build.
