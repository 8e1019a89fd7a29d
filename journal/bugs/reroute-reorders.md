# reroute-reorders: a stall reorders a flow whose two ways differ in delay

**State:** not reached.
**Known issue:** A router's stall reorders a flow if its backup is over 100 ms slower, or much quicker than a new route, or if the link goes down and the flow later returns from a slower detour.

**How it showed.** docs/failover.md admitted the first two. In the simulator, at 1,000 packets a second, with none lost:

| route, ms | backup, ms | stall, s | packets reordered |
|---|---|---|---|
| 3 | 51 | 0.2 | 0 |
| 3 | 201 | 0.2 | 60 |
| 152, and 0.3 s old | 2 | 0.12 | 60 |
| 152, and 1 s old | 2 | 0.12 | 0 |
| 3 | 51 | 0.6, which is over the dead time | 35 |

**Cause.** Packets on the quicker way overtake those still on the slower one. The runs were not traced.

**Test.** The three cases of `AFlowThroughAStall` are expected to fail. A route that has always been busy, and a full link, were not tried.
