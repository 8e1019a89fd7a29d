# harm-before-a-failure: harm to packets that were doomed anyway leaves no trace

**State:** not reached.
**Known issue:** A router that harms only packets which a failure further on would have lost anyway gets no verdict for that. If the new route avoids it, it stays unknown until its victim returns and it strikes again.

**How it showed.** Seed 1 of `bench/continent.py 3200` misses two limits, and seeds 2 and 3 hold. Sites go dark at 21 s, and the streams through them are out for about 0.65 s.
Two attackers begin meanwhile, at the first hop, and harm a few packets each. One is never excluded. The other's harm runs from 21.1 to 32.2 s, just after the sites return,
and it is accused at 32.3 s, so `bypass_s` is 11. No promise breaks. That run's records were not kept. The same two attackers escaped in two earlier runs of that seed, which were read.

Seed 1 of 640 routers [now shows it too](../flat-cost.md#3200-routers-against-640).

**Cause.** An ingress learns which packet to trace from the egress's report. Here no packet arrives and no report comes, and the public failure explains them all.
The new route leaves by another first hop. The segment's summaries show only a loss of two or three packets, which is normal.

**Tried.** Nothing was changed. Weighed:

- To trace the packets that are written off. One in fifty would show the lie, and every ingress of the mesh has some, just when it is busiest.
- To have the router before the failure report what reached it, as an egress does. That would show the gaps at the cost of one report for each run.
  It cannot open the packets, so it would not see those that were altered. This seems the way.
- To keep the old first hop on the new route. That serves nothing but this scenario.

Quicker failover makes it rarer: at 500 packets/s and 2%, an attacker strikes every 0.1 s.

**Test.** `ADropperThatBeginsAsItsVictimsRouteFails`, which is expected to fail.

**Cost.** None.
