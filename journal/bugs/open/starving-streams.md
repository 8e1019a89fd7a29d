# starving-streams: on overloaded links a stream gets far less than its share

**State:** partly fixed; the rest was tried and failed.
**Known issue:** On links that are offered much more than they carry, a small customer can get well under its fair share, and sometimes under 10%, for a minute or more.

**How it showed.** In 21 random seeds, and in the pinned `seed-91970` and `seed-7007639`. On one full link a large customer got 75% of its packets through and three small ones 22%, where 49% is fair.

**Cause.** On that link: the largest customer is claimed as a victim, and protected. The others were claimed only if they lost three times as much as the rest of their route,
which nobody can once the rest loses a third. The pinned seeds have other causes too, and not every seed was traced.

**Fix.** `Claims::judge` compares odds: packets lost for each that arrives. Where loss is slight that is the old rule. On that link every customer now gets 47 to 50%.

**What is left.** It does not make overloaded meshes fail less: nine pinned scenarios on 20 other seeds each failed 57 times of 180 without it, and 56 with it.
`seed-91970` still fails on 13 of the 20, and `seed-7007639` on 17. Customers that are most of what loses on a route can still hide each other.

**A second fix.** The plainest case needed no attacker (`surge-beside-many-customers`). A customer that surged was claimed, and took four fifths of a link. Another ingress's customers then all lost alike, so none was singled out.
Now [a link is shared among ingresses first](../fixed/false-victims.md), and that scenario fails on none of twelve seeds, where it failed on all.
Other overloaded scenarios do no better, and perhaps worse: nine of them on twelve seeds each failed 34 times before and 41 after (before two last changes to the queue). `fuzz-53` went from 3 to 9, as its stream had been living on the victims' excess.

In the runs that were traced, ingresses now get equal shares. What starves is this:

- On links under 100 kbit/s, datagram headers, summaries and reports take 45 to 55%, where the check allows a fifth. An equal share of the rest is just about the least that the check accepts.
- Within one ingress, an ordinary customer beside large victims gets a fifth of the share or less.
- In `seed-1884852101` the stream stays on a thin way for a minute after a router on the roomy one has crashed. Why was not found.
- In `fuzz-62` two attackers send junk as victims, and the check "no excuse is free" fails. But their excuse is not the cause. In three traced runs they harmed 7, 3 and 1 of the stream's packets in the last 30 s, and correct routers' queues dropped 150, 175 and 272.
  On the link that dropped most, the two attackers' own packets were 42 to 71% of what got through. In two of the runs the stream also shared its ingress's part with far larger victims. The run that it is compared with has no junk.
  On seeds 1 to 100 that check failed 5 times at 077908e, and 3 times at 0fbbdba6 (seeds 1, 6 and 91). No test of the gate shows it while seed 62 holds.

**Tried.** An experiment claimed any customer that loses 40%. The 21 seeds then failed 8 runs of 84 in place of 26, but `long-flows` and `one-customer` missed their limits. With two more conditions those held, and it was 22 of 84. Neither is kept.
Three more rules were tried on seven [pinned scenarios](pinned-scenarios-starve.md), twelve seeds each, of which 33 runs failed without them. None is kept.

| rule | failed, of 84 | besides |
|---|---|---|
| claim any customer that loses half | 32 | mends the surge on all 20 seeds. But in `long-flows` and `one-customer` the real victim is then out for 8 to 44 s, in 6 runs of 6, where 1 or 2 s are allowed. Those seeds were not run without the rule |
| claim a route that loses half, and far more than its link's load explains | 36 | does not mend the surge, whose loss is in the ingress's own queue |
| claim no one for being singled out (only as a probe of the cause) | 29 | mends the surge and `seed-1884852101`, and makes others worse |

So a rule for claims only moves the harm about.
Three more changes to the queue were tried on eight pinned scenarios, twelve seeds each, of which 36 runs failed without them. None is kept: to weigh an ingress's lines by what they offer (34),
to fill datagrams on 80 ms of credit (40), and to hold a report until a datagram can be filled (35). The last two together halve the headers, but the link carries only a tenth more.

**Test.** `SmallCustomersBesideALargeOne.GetTheirShareOfAFullLink` failed without the fix, and holds with it. Its scenario is `tests/hostile/open/starving-streams.yaml`.
`long-flows` and `one-customer` hold on three seeds each. Pinned scenarios of what is left are in `tests/sim/expected-failures.txt`.

**Cost.** More customers are protected on links that lose much. `home-through-the-unstable` fails on 32 seeds of 100 in place of 23, which may be chance, and now on its own.

**Second reader.** By reading, no divisor is under one, and whoever the old rule singled out the new one does too, so a dropper gains no cover. With 100 flows that all lost 30% to 100% alike for a minute,
chance made up to three claims of the 32 that there is room for, where it made none before (`AClaim.IsMadeForFewWhereAllLoseMuchAlike`).

The mends of [two-surges](two-surges.md) and [starved-summaries](../fixed/starved-summaries.md) moved two pinned runs across the line, and changed no rate. Of 16 other seeds, before and after:
618561174, which now holds, starves on 10 and 10; `inquiries-crowd-summaries-seed-3`, which now starves too, on 4 and 3.

With [fewer honest suspects](../../decisions/doubts.md) and shared detours, ten of these scenarios fail 34 runs of 120, where they failed 50. [Ranks](../../decisions/ranks.md#options) and three other rules did no better.

[Fuller datagrams, a deeper queue, and two mends for the rescued and for copies](../../decisions/thin-queues.md) took those ten from 165 failures in 480 runs to 72. Half of the rest are `seed-7007639`, where all traffic keeps off a correct router inside a `lossy` segment.
