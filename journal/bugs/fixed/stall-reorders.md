# stall-reorders: a short stall of a transit router reordered its flows

**State:** fixed.

**How it showed.** Row 23 of the promise check broke: with no fault, a router stalled for about 50 ms and one packet overtook four. A tester repeated it by stopping a transit router for 60 to 120 ms. Before [fast reroute](../../decisions/fast-reroute.md) nothing was reordered.

**Cause.** For that long, a stall looks just like a death. Traffic moves to a backup, and the router then wakes and forwards what it held.

**Fix.** The ingress repeats the stranded packets on the backup, and the egress delivers each once: see [repeats](../../decisions/repeats.md).

**Test.** `FastReroute.KeepsAFlowInOrderThroughAShortStall`, which was expected to fail, and `DeliversEachPacketOnceAndInOrderWhoeverStallsAndHoweverSlowTheBackup`.
