# loss-with-no-fault: seconds after restarts with stepped clocks, a stream can lose packets with no fault near

**State:** not reached.
**Known issue:** With no attacker, a stream can lose 7 of 50 packets in a second that is far from any fault, or be out for 6 s.

**How it showed.** Random runs 812929823 and 812930098 of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). The first shows on about half of its seeds, and needs two restarts with stepped clocks and a link that is cut one way. The second no longer shows on four seeds.

**Cause.** Not traced. The loss comes just as two routers' clocks are set right, so it may be [clocks-ahead-after-a-restart](clocks-ahead-after-a-restart.md).

**To try.** Print the reason of each drop in that second.

**Test.** `test_a_stream_loses_nothing_seconds_after_restarts_with_stepped_clocks` tries seeds until one shows it, and is expected to fail.
