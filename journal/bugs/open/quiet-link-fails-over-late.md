# quiet-link-fails-over-late: failover takes over 75 ms on a quiet link

**State:** not reached.
**Known issue:** On a link with under 100 datagrams a second, a crash stops packets for about 90 to 120 ms, where 75 are promised. None is lost.

**How it showed.** A second reader compared the guides. We then killed a transit router under one stream, on a crowded machine. At 50 packets a second the longest gaps were 92, 102 and 118 ms, of which up to 20 lie between two packets anyway. At 1,000 it was 40 ms. Every packet arrived.

**Cause.** On a quiet link an ACK waits 50 ms for a datagram to ride on (`kReceiptDelay`). The 30 ms of probes begin only once it is overdue.

**Fix.** None yet. An earlier ACK would mend it, at the price of more datagrams on every quiet link. That needs a trial at 640 processes.

**Test.** `FastReroute.LeavesADeadRouterWithin75MsThoughItsLinkIsQuiet` is expected to fail.
