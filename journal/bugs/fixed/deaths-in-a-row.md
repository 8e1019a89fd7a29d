# deaths-in-a-row: what had passed the first dead router was not all resent

**State:** fixed.

**How it showed.** A second reader killed three real routers in a row, on wires of 15 ms. A stream of 2,000 packets a second lost 12. In the simulator four routers cost 0, 5 and 50 ms of traffic, on wires of 5, 15 and 30 ms, both before and after [the one rule for resends](../../decisions/handover.md).

**Cause.** `FastReroute::on_notice` resent from the first stranded packet, or from one flight time before the notice if that was earlier. But what dies further on was sent up to one flight time before the death.

**Fix.** If a transit router lies beyond the silent one, resends begin at least one flight time before the first stranded packet.

**Tried.** To add only the advertised delays of the links beyond still lost packets on wires of 60 ms. To add the usual 20 ms on top of the flight time mended nothing more, and the pinned scenario `back-to-a-flapping-hub` then failed, which was not traced.

**Test.** `RoutersOfOneRouteThatDieTogether.CostNoPacket`, with three sets of dead routers on wires of 15, 30 and 60 ms. Its first case was an expected failure.

**Cost.** On such routes a backup's resends are longer by up to the route's one-way delay, and they are [not checked for room](../open/resends-overflow.md).
