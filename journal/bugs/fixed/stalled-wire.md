# stalled-wire: one wire that stopped sending took down all of a router's links

**State:** fixed.

**How it showed.** Found by a tester. One device of a hub stopped transmitting with its carrier up, under 400 Mbit/s. Within seconds the hub's three other links fell silent too, and stayed so.

**Cause.** All links sent by one socket. What waits in a device's queue stays charged to the socket, so the stalled queue used up the buffer of all.

**Fix.** Each neighbour has a socket of its own for sending, on the same port. A one-line filter gives all that arrives to the first socket. That one is bound before the port is shared, so a second `tallyd` is still refused.

**Test.** `test_a_wire_that_has_stalled_does_not_hold_up_the_others` in tests/e2e/test_underlay.py. In the first case only the stalled link now goes down.

**Cost.** A descriptor for each neighbour, and a system call for each neighbour in a batch where there was one for all. Speed was not measured. Neighbours that would take one of the last 256 descriptors share the first socket, as before; the packaged service allows 16,384.

**Second reader.** A tester reran the first case at 100 Mbit/s, and only the stalled link went down. A hub with 639 links, three of them up, worked under a limit of 1,024 open files. With 1,023 links its sockets took every descriptor: it could not write its ledger, forwarded nothing and answered nobody. That is mended (`test_a_hub_with_more_links_than_descriptors...`, which failed before).
