# stall-reorders: a short stall of a transit router reorders its flows

**State:** not reached.
**Known issue:** If a transit router that has been prompt stalls for over about 40 ms, packets on a backup route overtake those that it holds. Nothing is lost, but the flow is reordered.

**How it showed.** Row 23 of the promise check broke: with no fault, a router stalled for about 50 ms and one packet overtook four. A tester repeated it by stopping a transit router for 60 to 120 ms. Before [fast reroute](../fast-reroute.md) nothing was reordered.

**Cause.** For that long, a stall looks just like a death. Traffic moves to a backup, and the router then wakes and forwards what it held.

**Mends that we see.** None was tried.

- The egress drops what comes by the old route after the backup's first packet. That turns the reordering into loss, and the stamp would have to say which run a backup replaces.
- The egress holds the backup's packets until the old ones have come. After a real death that brings the gap back.
- A setting for the least wait, so that an operator whose hosts stall can choose order over speed.

**Test.** `FastReroute.KeepsAFlowInOrderThroughAShortStall` is expected to fail.

**Second reader.** No older test was edited for this. But row 23 of the promise check passed before fast reroute, so here something that held has become an expected failure.
