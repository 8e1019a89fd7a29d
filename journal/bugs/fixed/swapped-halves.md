# swapped-halves: reordering destroyed split packets, with no verdict

**State:** fixed.

**How it showed.** On a route of nine routers, one that passed each second half first made the customer lose 97%. One that held second halves for 0.4
s made it lose 99.9%. Every summary balanced.

**Cause.** The egress threw away a second half that came first, and kept only 256 first halves for an ingress.

**First fix.** Either half waits, for as long as the other can still arrive.

**What that left.** Memory must have a bound, and a half that finds no room is lost though its tally says that it arrived.

**Tried.** The egress refused a half that found no room, as if it had expired, so that its tally said that it was missing. With the bound cut to 256 KiB, and second halves held for 0.4 s on a line of nine, 61.7% were lost with no verdict, both with
the change and without it. By reading, the segments' summaries balance either way, as the halves did arrive; to debit them would let an ingress that sends lone halves get sound segments called `lossy`.
With a second way, nothing was lost after the first second, with or without it. So it was not kept.

**Its cost.** Up to 64 MiB at an egress.

**Second reader.** Broke it in three ways, each now mended, with a test in tests/core/halves_test.cc that failed before. The bound was [for each
ingress](waiting-memory.md), and none for all. A first half that came twice, at an egress with no room to count its run, was joined to itself and
delivered. And after a step back of the clock, old halves used up their ingress's room until the time had come round again.
Another reader found no way round those three mends by reading.

**Fix.** There are no halves any more. A packet that outgrows a datagram stays whole, and crosses each link as a train of two, which the link repairs and counts as one.

**Test.** `ARouterThatHoldsFortyMegabytesOfFullPackets.DestroysNone`, in tests/hostile/large_packets_test.cc.

**Cost.** Such a packet takes two datagrams as before, and a repair sends both again.
