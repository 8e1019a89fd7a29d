# repairs-empty-the-queue: after a neighbour's short stall, a full link drops packets of every class

**State:** not reached.
**Known issue:** If the far end of a full, thin link stalls for over 0.1 s, the retransmissions use up the link's next 0.1 to 0.25 s. For most of that time its queue drops every packet that is not within a guaranteed rate, even a victim's or the routing daemon's, though nothing else waits.

**How it showed.** `test_so_do_the_answers_of_the_daemons_own_port` lost a packet marked CS6 when [its routers were paused at random](../../runs/flaky-tests-0.4.1.md). It was the egress that had paused, for 120 to 180 ms.

**Cause.** The sender repeats every datagram that is overdue, and `Queue::charge` takes those from the link's credit, down to a debt of 250 ms. `Queue::make_room` counts that debt as backlog, against a depth of 80 ms.
So it drops what waits, whatever its class, and then each packet as it comes. A build that logged each drop showed that in five failures of five: an empty queue, and a debt of 15 to 28 kB on a link of 1 Mbit/s.

**To try.** Send nothing more into a link that is silent. Or let the debt push out only ordinary packets. Either changes every simulated run with a full link, so its recorded counts must be taken again.

**Test.** `Queue.KeepsAVictimsPacketThatFindsItEmpty` is expected to fail.
