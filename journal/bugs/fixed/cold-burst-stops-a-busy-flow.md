# cold-burst-stops-a-busy-flow: while the control thread was late, one customer's first burst made the others lose packets

**State:** fixed. It was in no release.

**Found by.** A tester, on real routers, while trying the fix of [first-burst-is-refused](first-burst-is-refused.md).

**How it showed.** An ingress carried 40,000 packets/s to one egress. Twice its control thread was stopped for 180 ms, while 400 packets came for each of four idle egresses. The busy flow lost 9,201 and 9,969 packets in two runs, most as `tun_overflow`.
It lost none without the bursts, and none before that fix, which refused most of the bursts instead.

**Cause.** With 256 packets held, the worker read nothing from the device until the control plane answered, however late that was. But it is meant to go on for 250 ms without that plane.

**Fix.** It stops reading for 5 ms at most, and then holds up to 8,192 packets. Neither the flow nor the bursts lost any in three runs, of which one had two threads for packets.
The hold is now kept by egress, so that an answer does not walk the packets of the others.

A hold of 8,192 from the start was weighed, and not built. It is emptied while the worker stands still, and that would then happen in plain use.

**Test.** `AWorkerApart.HoldsMoreIfTheAnswerIsLateSoThatOtherCustomersAreRead`. A second reader found no fault in the hold's count or in the worker's waking, and the script of the first fix holds. Nobody has stopped the control thread again.

**Cost.** A late answer can cost the memory of 8,192 packets, which then leave at once. Beyond that number all customers wait again, and lose packets once the device's queue is full, where 0.4.0 dropped only those that lacked a route. The worker cannot read past a packet without keeping it or dropping it.
