# down-before-silent: a death after a stall was found late, and nothing was resent

**State:** fixed.

**How it showed.** A tester stalled a transit router for 0.22 s, and killed it 4 s later. All 1,100 packets of 0.37 s were lost.

**Cause.** One late answer tripled the wait for a silence for many seconds, so the link went down first. A session that ended told nobody of its frames. And the ingress kept only 250 ms of packets.

**Fix.** One stall lengthens that wait for only 2 s; a second does so for as long as before. A session that ends sends notices for what it holds. The ingress keeps packets for four dead times more. See [one rule for every change of way](../../decisions/handover.md).

**Test.** `ARouterThatDiesSomeSecondsAfterAStall` and `ALinkThatIsDownBeforeItIsSilent`.

**Cost.** A neighbour that stalls now and then costs one more false silence. An ingress holds up to five times as many packets, within `reroute_buffer_mib`. Within 2 s of a stall, or after two, failover still takes the dead time, but loses nothing.
