# storm-slows-failover: a hub that resets its links slows failover everywhere

**State:** fixed.

**How it showed.** docs/limits.md admitted it, and the test below shows it. It showed with 100 links at the hub, and not with 80.

**Cause.** The advertisements make a [storm](../../decisions/storms.md), in which every router allows its neighbours four dead times and searches for paths less often, whether or not it is short of CPU.

**Fix.** An advertisement is charged to its author, and to the far end of each link that it changes. Each router has one part in `f` + 1 of what makes a storm, and what goes beyond that counts only at a router that is itself short of CPU. So the links of `f` routers make no storm where there is CPU to spare.

Records still count in full, the `unstable` verdicts on a hub that goes on resetting among them. Such a burst belongs to [flood-at-640](../open/flood-at-640.md).

**Test.** `AHubThatResetsItsLinks.DelaysNoFailoverElsewhere`. Without the fix a crash far from the hub costs 1.3 s, and the test allows 0.5 s. It plays one round of resets.

**Cost.** When one hub fails, routers that keep up no longer give slow neighbours longer in advance.

**Second reader.** A tester read the rule and ran its test, but no hub as processes. There seems to be no way round the shares, beyond the records that are mentioned above.
