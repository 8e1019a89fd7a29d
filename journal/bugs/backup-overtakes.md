# backup-overtakes: a backup that is much quicker than its route reorders flows

**State:** not reached.
**Known issue:** A fast reroute reorders a flow if the backup is over about 90 ms quicker than the route: it overtakes packets that had passed the silent router already.

**How it showed.** Five real routers, and one flow of 1,000 packets a second over a > p > q > z, whose last wire took 150 ms. A stall of p for 120 ms made 89 packets late. None was lost or doubled. With 90 ms none was late.
In the simulator, with 120 ms, a stall made 15 late and a crash 30.

**Cause.** The ingress [repeats](../repeats.md) only what may be stranded at the silent router. Older packets are still on their way beyond it.

**A fix** would begin the repeats earlier by the rest of the route's delay. That lengthens their burst, though links that are 70% full already overflow after a stall. It also redraws every simulation with a fault.
Any move to a quicker route reorders in this way, so after a crash the flow is no worse off than without a backup.

**Test.** `FastReroute.KeepsAFlowInOrderIfTheBackupIsMuchQuickerThanTheRoute` is expected to fail.
