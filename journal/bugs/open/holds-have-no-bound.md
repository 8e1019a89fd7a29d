# holds-have-no-bound: a lookup, a pardon or a full status stops forwarding for as long as it takes

**State:** not reached.
**Known issue:** The control plane holds the worker for a lookup in the packet log, a pardon or a full status, and nothing bounds that. A lookup took 3 ms at a million packets a second. And on a full router, 128 summaries wait for 128 batches of packets.

**How it showed.** It is among what [the control thread left undone](../../decisions/control-thread.md#not-done). Neither a hold at 3,200 routers, nor the time to name an attacker at full rate, has been measured with the thread.

**Cause.** Those jobs sort the whole log, or walk all segments, in one hold. Each hold is followed by a whole batch.

**To try.** Measure the longest hold at a hub. Cut those jobs into slices, as the account's tick is.

**Test.** None: it is a time on real threads, which belongs in a benchmark, and the simulator runs no packet between two holds.
