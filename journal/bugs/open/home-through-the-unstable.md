# home-through-the-unstable: a victim's home ran through an attacker that was `unstable`

**State:** partly fixed; the rest was tried and failed. What is left is [between-two-attackers](between-two-attackers.md).

**How it showed.** In random scenario 2012381 a victim's home ran through a router that was `unstable` as a whole and altered every packet, beside a
clean way. After the first mend the scenario still failed on 3 to 8 of seeds 1 to 24.

**Cause.** One router that had merely been on a spoiled route outweighed any number of `unstable` verdicts. And a victim that starved on the clean way went back each time that the attacker's links came up.

**Fix.** For an egress that has suspects, what is `unstable` weighs as much as eight such routers: at first only in the search for its home, and now in every choice.
A starving victim goes back to a suspect that is `unstable` as a whole only if it loses 90%, [as for what is `lossy`](../fixed/back-to-the-excluded.md).

**What is left.** With both rules it failed on none of seeds 25 to 72, but still does on seed 21, where the victim stays from the first harm on. Why is not traced.

**Tried.** To treat a suspect at an end of an `unstable` link in the same way: none of 72 seeds failed. It is the lead, but what it costs beside honest links that flap has not been measured, and it is not kept.

**Test.** `OnEverySeed.AVictimLeavesAnAttackerThatIsUnstable`, is expected to fail. About one seed in fifty does, and none of the first 50 any more, so it tries up to 200 from there on. `Steering.AVictimPrefersARouterThatWasMerelyOnItsRouteToWhatIsUnstable` guards the first mend.

**Cost.** Each choice for such an egress walks the excluded set once more. A victim can starve beside a correct suspect that is `unstable`, until that probation ends.

**Second reader.** Of the first mend: checked that the new weight stays below a suspect's and far below a bar.
A tester read the second mend and found no fault, but did not run it on real processes.

A tester found the longer search as strict about this bug. But seeds 1 to 50 are no longer run, so nothing notices if they fail again. Of seeds 1 to 700, six fail (55, 92, 110, 238, 279 and 674), and a few commits earlier none of the 200 did: any change can leave the search empty.

The search is now [a count over seeds](../../decisions/seeds.md). A variant with less traffic and lossier wires showed the bug on 7 of 60 seeds at d0ea2076, and on none of 260 since. The likely cause, not isolated: an egress now [reports the altered first packet of a run](../../decisions/egress-boot.md), and this attacker alters every packet.
That variant is now a regression that must hold. The original still fails on 4 of 700 seeds, so the bug must show in `tests/sim/open/home-on-another-seed.yaml`, which begins with one of them.
At eb590e1d that seed holds, and of seeds 1 to 300 only 187 and 279 fail, so the search takes several minutes.
At 381e6652 it took 700 s to reach seed 176, so it now tries that one first, and then searches as before.

A second reader found that as strict about this bug, since the search reached the same seed. But the rounds before it no longer run, and each also checked blame, durability and agreement.

Since [thin links queue differently](../../decisions/thin-queues.md), only seed 338 of the first 350 shows it, and that one is tried first. The search behind it ends at 300.

**Traced, on seed 61.** The victim loses half on the clean way. The attacker's resets cut each trace short, so for 36 s the egress has no suspect, and what is `unstable` is merely dear. The traffic goes back each time that the links come up, about every 7 s.
[Two rules](home-through-the-unstable.patch) were tried: a router that is `unstable` as a whole becomes a suspect when its link fails under the traffic, and it counts as one wherever the egress has any.
On 40 seeds, the victim was harmed after second 20 in 33 runs without them, 21 with the first, and 11 with both. But a build with both missed `calm-after-storm` on 18 seeds of 20, where the honest hub is `unstable`.
Neither is kept. The first by itself is the lead.

**The test today.** `Steering.StarvingTrafficDoesNotKeepGoingBackToAnUnstableRouterThatFailsUnderIt` shows that cause in every run, and is expected to fail. It replaces the search for a seed, and the regression file must hold on its own seed.

A second reader found that nothing then bounded how often the scenario fails on other seeds, or checked their blame. `Fuzz.AVictimSeldomStaysWithAnAttackerThatIsUnstable` does, with the same record of 6 in 700.

**Unfinished.** A patch that mends part of this, with its numbers, is on [another page](between-two-attackers.md#unfinished-rules-for-three-other-bugs).

## A failure under traffic that came for relief

**Fix.** If an `unstable` link fails under a bucket that took it for relief, its ends are suspects. An honest one is [tried again after its pause](../../decisions/false-suspects.md), which the earlier attempts lacked.
`StarvingTrafficDoesNotKeepGoingBackToAnUnstableRouterThatFailsUnderIt` has lost its mark.

The scenario failed on under one seed in a hundred, and too few were run to show that it no longer does. So its count over seeds stays as it is, under the name of the other bug of routers that reset their links.
