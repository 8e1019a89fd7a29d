# thin-route-stays: a thin route stayed on a dropper long after the others had left

**State:** fixed.

**How it showed.** In `Every/ACover.DoesNotHideHarmToAllTransitTraffic/wire`, `m2` and `m3` drop 2% of all transit. One packet from `s5` to `m1` was harmed at `m2` 37 s after the first harm, where 30 s are allowed.
With a fifteenth of the traffic, the harm lasted 68 to 111 s on seeds 1 to 12.

**Cause.** The only verdict was `lossy:m1:m2:m3:m4`, which the route `s5 s4 s3 s2 m2 m1` does not cross. An ingress avoided a router inside such a segment for every egress, but only if it also suspected that router.
`s5` had traced a loss to the end of its route `s5 m5 m4 m3 m2`, but an egress was never a suspect. An ingress whose packets were never harmed near a router had only another's word against it, and stayed.

**Fix.** An egress that is as near to the trouble as a suspect counts as one for that rule, for ten minutes. Its own traffic still goes to it.
And every ingress [shuns](../open/congestion-excuse.md) the routers inside a `lossy` segment, and its author. Shunning never moves traffic onto one of those, so a liar draws none onto itself.

**Test.** That test, and `ADropperOfAllTransitTrafficThatBlamesItsWire`, were expected to fail. `AnInvestigation.RemembersForOtherTrafficThatTheTroubleWasNearTheEgress` holds the first rule, and `ALossySegment.*` the second.

**Cost.** Correct routers in such a segment lose their transit traffic to ways with room, for as long as the verdict stands. A liar can bring that about for the routers within `k` links of it, and an accomplice may lie on the new way.

**Second reader.** Of the first rule: the suspicion on an egress had no end of its own. It lasted while anything was known against any router on the way there, so a link far from it that failed every few minutes kept it up for good.
It now lapses as the other suspects of that trouble do, after ten minutes (`AnInvestigation.ForgetsThatInTime...` failed before).
Another reader went over that mend, by reading only. A pardon of the egress clears it at once. A conviction elsewhere on the route may not, and it then runs its ten minutes.
A tester read the second rule and its tests, which are as strict as before, and found no fault. It was not run on real processes.
