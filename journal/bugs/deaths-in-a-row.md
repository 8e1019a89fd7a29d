# deaths-in-a-row: what had passed the first dead router is not all resent

**State:** not reached.
**Known issue:** If several routers of one route die at once, with long wires between them, some packets that had passed the first are lost and not resent.

**How it showed.** A second reader killed three real routers in a row, on wires of 15 ms. A stream of 2,000 packets a second lost 12. In the simulator four routers cost 0, 5 and 50 ms of traffic, on wires of 5, 15 and 30 ms, both before and after [the one rule for resends](../handover.md).

**Cause.** `FastReroute::on_notice` resends from the first stranded packet, or from one flight time before the notice if that is earlier. But what dies further on was sent up to one flight time before the death.

**Not tried.** The sum of the two times would cover it. It would also lengthen the resends of every backup, which is not checked for room: see [resends-overflow](resends-overflow.md).

**Test.** `RoutersOfOneRouteThatDieTogether.CostNoPacket`, an expected failure.
