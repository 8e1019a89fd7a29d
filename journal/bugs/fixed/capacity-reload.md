# capacity-reload: changing a capacity made sound links, and a whole router, `unstable`

**State:** fixed.

**How it showed.** A tester raised the capacity of three links of one router, reloaded it, and 15 s later its neighbours. The links and the router became `unstable`.

**Cause.** A new capacity takes a new session, so the link closes at each reload. Both ends counted both closings, and two failures are a verdict.

**Fix.** A router does not count what it closes for its own certificate. Each end then counts one failure, as in a rolling restart.
That hid the resets, and left them in. [A capacity now changes within the session](../../decisions/capacity-changes.md).

**Test.** `ANewCapacity.GivesNoVerdictIfALinksEndsAreReloadedInTurn`.

**Cost.** None.

**Second reader.** A tester reran the case on twelve real routers, then raised every link's capacity and reloaded all routers 3 s apart, and then raised, lowered and removed the capacities along one busy route. None gave a verdict.
