# calm-early-drop: an ingress that was preempted dropped packets on idle links

**State:** fixed.

**How it showed.** A tester let two routers each share a core with a busy process. With links 3% used, 3 to 7 packets in 90 s were lost as `early_drop`, which breaks row 23 of the promise check.

**Cause.** A datagram's wait in the kernel was timed from before the call that sent it. A preemption in between looked like a queue.

**Fix.** It is timed from the call's return, so a preemption can only shorten it.

**Test.** `Departures.TakeNoPauseOfTheSenderForAQueue`.

**Cost.** Waits read shorter by the length of one `sendmmsg`.

**Second reader.** A tester reran both cases on real routers: none of 126,720 packets was lost, and a queue in the kernel still raises its alarm. The test calls `on_sent` itself, so it would not notice if the socket stopped doing so.
