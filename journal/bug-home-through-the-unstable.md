# home-through-the-unstable: a victim's home ran through an attacker that was `unstable`

**State:** partly fixed.
**Known issue:** A victim of a compromised router that alters packets and resets its links is now and then harmed for over 30 s, though a clean way exists.

**How it showed.** In random scenario 2012381 a victim's home ran through a router that was `unstable` as a whole and altered every packet, beside a
clean way.

**Cause.** One router that had merely been on a spoiled route outweighed any number of `unstable` verdicts.

**Fix.** In the search for a victim's home, what is `unstable` weighs as much as eight such routers.

**What is left.** The same scenario still fails that check on 2 of 12 other seeds. On two of three seeds that were traced, the victim starves on the clean way, and goes back each time that the attacker's links come up. By
reading, one suspect on the clean way still outweighs three `unstable` verdicts.

**Tried.** That weight was applied to every choice for an egress that has suspects, and not only to its home. The scenario then held on 12 seeds of 12, but together with [shunning](bug-congestion-excuse.md) and the cost of a
[spoiled route](bug-between-two-attackers.md) it failed on 11 of 50. A second reader ran it without those two: it failed on 14 of 50, which is no gain. It is not kept.

**Test.** tests/sim/regressions/home-through-the-unstable.yaml failed without the fix, and held with it. Where it holds on its own seed, that is luck:
it failed on 8 of seeds 1 to 24 at ff4b7ed, and on 5 at 3943b52.
`Steering.AVictimPrefersARouterThatWasMerelyOnItsRouteToWhatIsUnstable` guards the fix, and was seen to fail without it.
`OnEverySeed.AVictimLeavesAnAttackerThatIsUnstable` is expected to fail.

**Cost.** Each search for such a home walks the excluded set once more.

**Second reader.** Checked that the new weight stays below a suspect's and far below a bar, and ran the seeds above.
