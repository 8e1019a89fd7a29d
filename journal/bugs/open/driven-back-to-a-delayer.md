# driven-back-to-a-delayer: a thin route goes back to a router that delays it, and stays

**State:** tried and failed.
**Known issue:** A route of a few packets a second can go back to a router that delays it by 0.4 s and calls itself `congested`, and stay there for 50 s or more, though a clean way exists.

**How it showed.** In random seed 91003314, on a ring, and on none of five other seeds of it. The route shuns the attacker at 8 s, goes back at 28 s, and is still there when the run ends at 80 s.

**Cause.** Traced only in part. A bucket goes back to what it shuns if its detour loses packets, and then stays for 30 s. These wires lose 1%, in bursts of five, and without that the scenario holds.
Why the route does not leave after those 30 s, or [for the delay](slow-from-the-first-packet.md), was not found.

**Tried.** On a route of a few packets a second one lost packet looks like a great share. With [this patch](driven-back-to-a-delayer.patch) the first two do not count toward going back.
The scenario now holds on all of 100 seeds anyway, so it was measured with wires that lose 2%: the harm lasted 30 s on 2 seeds of 100 without the patch, and on none with it.
It is not kept, because the marginal tests then had three stray failures, where two are allowed: `fuzz-62` on seeds 1 and 11, and `seed-91001657` on seed 8. That may be chance: `fuzz-62` starved a stream on 3 seeds of 99 with it, and on 2 without.

With those wires the link from r5 to r6 also became `lossy`, on seeds 25 and 68, as it does with 2e3519c3. A second reader found that to be no bug: a wire that loses 2% is a bad one, which `AWire.ThatLosesTwoPercentKeepsGettingStrikes` demands.
One link with 1,000 packets a second became `lossy` in 14 runs of 14 at 2%, in bursts or not, and in none of 42 at 0.5 to 1.5%. The run's check takes only `impair` for a fault, so such a scenario needs `honest_lossy`.

**Test.** The line of `seed-91003314` in `tests/sim/expected-failures.txt`.
