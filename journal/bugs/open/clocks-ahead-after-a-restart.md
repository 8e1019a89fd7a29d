# clocks-ahead-after-a-restart: the last router to follow a wrong time is cut off

**State:** not reached.
**Known issue:** If most routers restart at once with clocks a second ahead and no NTP, a router with the right time can be cut off for 2 s after the others are back, as it follows them later than its neighbour.

**Who found it.** Random runs with no attacker: seed 913371823. It fails with 2e3519c3 too.

**How it showed.** Three routers of five restarted with clocks a second ahead. The streams to a fourth flowed again 3.5 s after that, where 3 are allowed.
[Cut down to those two events](../../../tests/hostile/open/clocks-ahead-after-a-restart.yaml), it fails on 20 seeds of 20.

**Cause.** Traced only in the event logs. One of the two routers that stayed up steps to the three as soon as they have caught up, which takes down its link to the other.
That one, the egress, steps 1.9 s later. Until then none of its links is in use.
[The attempt on a like run](loss-with-no-attacker.md) covered only routers that have just started.

**Test.** `ARouterWithTheRightTime.GetsItsStreamsThreeSecondsAfterMostOthersRestartWithClocksAhead` is expected to fail.
