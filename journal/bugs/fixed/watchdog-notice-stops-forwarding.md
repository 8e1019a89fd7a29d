# watchdog-notice-stops-forwarding: the loop waited for the service manager

**State:** fixed.

**How it showed.** Found by a tester. A stand-in for systemd read no notices for 20 s, with its queue full. The router stood still for 19 s, and lost its links.

**Cause.** `sd_notify` sends on a socket that blocks, and the loop called it. So did the start, to report that it was ready and to store the TUN device.

**Fix.** All notices leave in order on a thread that nobody waits for, not even a stop. The loop still decides when the watchdog's is due, so one that hangs is restarted as before.

**The rest of the loop.** Its system calls were traced through traffic, policy rules, a scrape, a reload, eight commands, a lost neighbour and a pause. It writes to no file, pipe or journal, and reads only `/proc` and the mark, on tmpfs.
It waited once: for the NOC's thread to end its task, at a reload that moves that listener.
By reading, `check_loop` could wait for `modprobe`, as it asked for the index of the TUN device's name, which no device has after a rename. It asks for the index's name instead.

**Test.** `test_a_manager_that_reads_no_notices_holds_up_neither_packets_nor_a_stop` in [test_service.py](../../../tests/e2e/test_service.py), which fails with the programs of 6ca0de75.

**Cost.** One more thread under systemd.
