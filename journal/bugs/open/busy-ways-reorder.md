# busy-ways-reorder: without room for resends, a change of route reorders flows

**State:** tried and failed.
**Known issue:** On busy or thin links, a drain or a link's return reorders the flows that move to a quicker way, and a failure that no backup covered loses what was under way.

**How it showed.** A second reader drained a way of 100 ms whose detour takes 10 ms, with both 85% full, and packets were reordered. It is what remains of [reroute-reorders](../fixed/reroute-reorders.md).

**Cause.** Order is kept by resends, which leave in one burst. So they are left out unless the links have room for it, and 20 Mbit/s or more.

**Tried.** To resend all the same kept the order, but [lost packets and made routers `congested`](resends-overflow.md). An egress that holds the new way's packets would need no room: see [the options](../../decisions/handover.md).

**Test.** `ADrain.ReordersNoFlowThoughItsDetourIsNearlyFull`, an expected failure.
