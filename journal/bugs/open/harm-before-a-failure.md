# harm-before-a-failure: harm to packets that were doomed anyway leaves no trace

**State:** tried and failed.
**Known issue:** A router that harms only packets which a failure further on would have lost anyway gets no verdict for that. If the new route avoids it, it stays unknown until its victim returns and it strikes again.

**How it showed.** Seed 1 of `bench/continent.py 3200` misses two limits, and seeds 2 and 3 hold. Sites go dark at 21 s, and the streams through them are out for about 0.65 s.
Two attackers begin meanwhile, at the first hop, and harm a few packets each. One is never excluded. The other's harm runs from 21.1 to 32.2 s, just after the sites return,
and it is accused at 32.3 s, so `bypass_s` is 11. No promise breaks. That run's records were not kept. The same two attackers escaped in two earlier runs of that seed, which were read.

Seed 1 of 640 routers [now shows it too](../../decisions/flat-cost.md#3200-routers-against-640). With rails no attacker escaped on four seeds, but [one struck again when its victim came back](../../decisions/the-whole-storm.md#what-still-stands-in-the-way).

**Cause.** An ingress learns which packet to trace from the egress's report. Here no packet arrives and no report comes, and the public failure explains them all.
The new route leaves by another first hop. The segment's summaries show only a loss of two or three packets, which is normal.

**Tried.** [Copies along what is left of the route](harm-before-a-failure-copies.patch). If a failure leaves 128 or more packets of a run unreported, then 1.2 s later the ingress sends one round of copies
as far as the route still goes, and from there round the failure. One run of seed 1 at 3,200 routers, cut to 36 s:

| attacker | harmed the stream | with the copies |
|---|---|---|
| s132-c4 | from 21.1 to 21.8 s | excluded at 23.2 s |
| s9-c4 | three packets, at 21.6 and 21.7 s | still never. Its victim's route also crosses another attacker, s34-c6, which was excluded at 22.1 s, and no copy may follow that |

So the seed still misses. Nor can the rule pass this bug's test, where no way leads on from the old route. Copies rose from about 360 to 410 MB in all, against an earlier commit's run. It is not kept.

**Why no rule is worth it.** Blame needs a trace of one harmed packet, and the ingress has no sign of harm: every route that failed looks the same.
So any rule must examine all of them, with a search and copies for each, just when [real ingresses already stall](../../runs/continent-hosts.md#where-it-goes-wrong). That is a random audit, as a failed route is no likelier to hold an attacker than another.
And it spares no packet that would have arrived. The first of those that the attacker harms is reported, and it is then found as quickly as any other: in 0.1 s on this seed.

Only weighed:

- To trace the packets that are written off. One in fifty would show the lie, and every ingress of the mesh has some, just when it is busiest.
- To have the router before the failure report what reached it, as an egress does. That would show the gaps at the cost of one report for each run.
  It cannot open the packets, so it would not see those that were altered, as by a third of these attackers. And transit routers would need state for each run.
- To keep the old first hop on the new route. That serves nothing but this scenario.

Quicker failover makes it rarer: at 500 packets/s and 2%, an attacker strikes every 0.1 s.

**Test.** `ADropperThatBeginsAsItsVictimsRouteFails`, which is expected to fail.

**Cost.** None.
