# storm-slows-failover: a hub that resets its links slows failover everywhere

**State:** open.
**Known issue:** In a mesh of over about 100 routers, a compromised hub that resets its links makes traffic elsewhere take over a second to leave a crashed router, in place of 0.3 s.

**How it showed.** docs/limits.md admitted it, and the test below shows it. It showed with 100 links at the hub, and not with 80.

**Cause.** The advertisements make a [storm](storms.md), in which every router allows its neighbours four dead times and searches for paths less often, whether or not it is short of CPU.

**Tried.** Not yet attempted. A lead: count one router's links toward a storm only up to a cap.

**Test.** `AHubThatResetsItsLinks.DelaysNoFailoverElsewhere` is expected to fail. On seeds 1 to 6, a crash far from the hub costs 1.3 s, against 0.25 s in the control. The test plays one round of resets, and not a storm that is kept up.
