# two-time-servers-tug: routers stepped back and forth between two time servers

**State:** fixed.

**How it showed.** A tester moved the time server of six edges by 10 s, and left that of the three core routers. The edges stepped, and were called back 6 s later, again and again. In 96 s, 616 of 4,830 packets were lost, and six sound links became `unstable`. The release lost none: it came with [knowing the time](../../decisions/knowing-the-time.md).

**Cause.** A router whose own host bore out the mesh did not count the hosts, and went on saying that it knew the time. Each edge that had stepped was an island of one, and yielded to the core.

**Fix.** Every router counts. One that is outvoted calls its time a guess until 10 s after the step, and so follows.

**Test.** `HostsWhoseTimeServersDiffer.MoveTheMeshOnceIfMostAgreeWhereverTheRestAre`. It fails with the fix taken out.

**Cost.** Every router searches its map once in 20 s.
