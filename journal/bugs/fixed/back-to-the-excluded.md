# back-to-the-excluded: a starving victim was sent back to its attacker, through what is `lossy`

**State:** fixed.

**How it showed.** A victim that lost 40% on the clean way went back to a 2% dropper for good. Also in six random seeds, and in 12 of the attack matrix's 144 runs. A restart of its ingress sent a victim back to any attacker that had no verdict.

**Cause.** For traffic that starves, what is `lossy` and a suspect whose pause is over were only dear. And suspects were kept only in memory.

**Fix.** A suspect that is `lossy`, or inside such a segment, stays a suspect for a starving bucket, unless that loses 90%. Traffic that has nothing against those routers may still use them for relief.
An ingress writes its suspects to disk with its record of harm, within about a second, and with them the routers that it [shuns for a day](../open/readmitted-dropper.md). It forgets their pauses and their levels above 1, and what only [thin traffic](../open/thin-victim-comes-home.md) shuns.

**Tried.** To let no starving traffic cross what is `lossy`. Overloaded pinned scenarios then failed, apparently for want of that relief.

**What is left.** A bucket that loses 90% goes back, by choice: its detour hardly delivers. The dropper is then not bypassed.

**Test.** `AVictimWhoseCleanWayIsTooThin.DoesNotGoBackToWhatIsExcluded`, which was expected to fail: on seeds 1 to 8 the harm lasts 14 to 19 s, where it lasted to the end. `AVictimWhoseIngressRestarts.*`.
Expected to fail: `AVictimWhoseCleanWayCarriesUnderATenthOfIt.*`.

**Cost.** That victim now loses half of its packets, in place of 2%. One more write to disk when an ingress's suspects change, at most once a second.
After a restart, traffic starts on a router that is only shunned, and leaves it within 10 s.

**Second reader.** On real processes a tester saw the harm end after 17 s beside a way for half of the victim, and last to the end beside one for under a tenth, in two runs.
Suspects outlasted one restart of the ingress in three runs. A second restart 15 s later made the link to the clean way `unstable`, and the victim went back to its suspect for those 30 s.

**In random runs.** In seeds 2379037429 and 2379033519 traffic that loses much on thin detours takes a router that is `lossy` for relief, and is harmed there again and again. Both hold with ten times the traffic on links that are sized to it.

**Unfinished.** A patch that mends part of this, with its numbers, is on [another page](../open/between-two-attackers.md#unfinished-rules-for-three-other-bugs).

**A later fix.** Two ways back were left. An ingress that had lost its suspects with its disk sent a starving stream through a segment that it had itself called `lossy` (`fuzz-85`, seed 4).
And traffic to one egress took relief through a `lossy` router although the same ingress had met harm near it on the way to another (`seed-1043289473`, seed 19). Both now count as the ingress's own evidence.
`Steering.TrafficThatStarvesCrossesWhatIsLossyOnlyIfItsIngressHasSeenNoneOfThatItself` shows it. The cost is less relief in an overload. Traffic of an ingress that has seen nothing may still go there.

**The rest.** The rule for a bucket that loses 90% is gone: only [copies that pass](../../decisions/acquittals.md) bring it back through what its ingress has seen to be lossy. `AVictimWhoseCleanWayCarriesUnderATenthOfIt` holds.
That victim loses nine tenths for as long as the dropper goes on. Starving traffic whose ingress has seen nothing may still take relief through what another calls `lossy`, until its first harm.
