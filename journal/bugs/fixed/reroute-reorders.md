# reroute-reorders: a stall reordered a flow whose two ways differ in delay

**State:** fixed.

**How it showed.** A second reader found it admitted in docs/failover.md. In the simulator 35 to 60 packets were reordered if the backup was 200 ms slower, if it was 150 ms quicker than a new route, or if the flow later returned from a slower detour.

**Cause.** The return from a backup resent a fixed 100 ms. A route with no measured round trip counted as instant. And steering's own changes of route resent nothing.

**Fix.** See [one rule for every change of way](../../decisions/handover.md).

**Test.** The three cases of `AFlowThroughAStall`, `ADrain.ReordersNoFlowAsItBeginsOrEnds` and `RandomWays`.

**Cost.** There, too. Busy links [still reorder](../open/busy-ways-reorder.md).
