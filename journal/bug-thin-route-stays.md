# thin-route-stays: a thin route stayed on a dropper long after the others had left

**State:** partly fixed.
**Known issue:** A route that carries only a few packets a second can stay on a router that drops a little of all its transit and blames its wire, until packets of that same ingress are harmed near that router.

**How it showed.** In `Every/ACover.DoesNotHideHarmToAllTransitTraffic/wire`, `m2` and `m3` drop 2% of all transit. One packet from `s5` to `m1` was harmed at `m2` 37 s after the first harm, where 30 s are allowed.

**Cause.** The only verdict was `lossy:m1:m2:m3:m4`, which the route `s5 s4 s3 s2 m2 m1` does not cross. An ingress avoids a router inside such a segment for every egress, but only if it also suspects that router.
`s5` had traced a loss to the end of its route `s5 m5 m4 m3 m2` at 9 s. But `m2` was the egress there, and an egress was never a suspect. So `s5` shunned `m3`, and not `m2`.

**Fix.** An egress that is as near to the trouble as a suspect counts as one for that rule. Its own traffic still goes to it. A liar gains no reach: it could bring the same suspicion on that router by harming a route through it.

**What is left.** An ingress whose packets were never harmed near a router has only another's word against it, and stays. To shun all that lies inside a `lossy` segment lets a liar move traffic that does not pass it.

**Tried.** Every ingress shunned those routers, and the segment's author too, so that a liar draws no traffic onto itself. The expected failure below then passed. It is built on [shunning](bug-congestion-excuse.md), which failed `long-flows`, and is not kept.

**Test.** That test failed without the fix, and held with it. `AnInquest.RemembersForOtherTrafficThatTheTroubleWasNearTheEgress` holds the rule. Of seeds 1 to 120 of that scenario, run for 70 s, three missed the 30 s before (1, 53 and 72), and two do now (33 and 53):
too few to show a gain, and a change of timing can still move the pinned seed among them. `ADropperOfAllTransitTrafficThatBlamesItsWire` is the expected failure. With a fifteenth of the traffic, the harm lasts 68 to 111 s on seeds 1 to 12.
Later fixes did move it, and its 30 s are now expected to fail under `wire`: `m2` harms one packet on `s4 s3 s2 m2 m1 n0` at 32 s, a route that crosses no verdict. One of seeds 1 to 40 misses the 30 s, with those fixes or without (ff4b7ed).

**Cost.** An ingress may avoid one more correct router for transit, while that router lies inside a `lossy` segment.

**Second reader.** The suspicion on an egress had no end of its own. It lasted while anything was known against any router on the way there, so a link far from it that failed every few minutes kept it up for good.
It now lapses as the other suspects of that trouble do, after ten minutes (`AnInquest.ForgetsThatInTime...` failed before).
Another reader went over that mend, by reading only. A pardon of the egress clears it at once. A conviction elsewhere on the route may not, and it then runs its ten minutes.
