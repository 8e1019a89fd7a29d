# one-clock-moves-the-mesh: one host that was ahead gave its time to a mesh of synchronised hosts

**State:** fixed.

**How it showed.** A tester started eight routers a second apart. The first had no NTP, and was 2 h ahead. All took its time, sealed nothing, and dropped a standing order. An error of 3.6 s was enough to stop sealing.

**Cause.** The first two routers tied, and the later clock won. Each newcomer yielded to the larger island. A synchronised host counted for nothing, and nothing stepped the mesh back.

**Fix.** A tie goes to the side that [knows the time](../../decisions/knowing-the-time.md). A mesh that its synchronised hosts contradict raises an alarm, and steps to their time.

**Test.** `HostsThatBootWithAWrongTime.DoNotMoveSynchronisedOnesThatStartAfterOneOfThem`. It fails with the fix switched off.

**Cost.** See that page.
