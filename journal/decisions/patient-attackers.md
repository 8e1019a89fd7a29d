# What a segment has lost is not forgotten

**The problem.** Promise 2 broke for attackers that wait. Each outage was credited, and a failure faded in two minutes, so [a blackout every two minutes](../bugs/open/rare-blackouts.md) went free, and so did [four in half a minute](../bugs/open/every-allowance.md).
A restart or a pardon [wiped out a thin segment's account](../bugs/open/late-verdicts.md), which then saved up for 20 s a second time.

## Outages

**The rule.** For ten minutes a judge remembers how many seconds of traffic each outage has cost, by the first link that failed. The worst is free. If the others come to 0.6 s, which is 2% of 30 s, the link or segment is `unstable` for 30 s: see [the manual](../../docs/reference/policy.md#blackouts).

Two earlier attempts counted outages, and gave dozens of verdicts on sound segments. This one differs in three ways.

| | why |
|---|---|
| it counts what the far end missed, and not what was credited | the credit covers 1 to 1.5 s, and an honest failure loses about a dead time of that |
| each link has its own memory | routers that restart in turn fail different links first. Row 30 forbids a verdict for that |
| a link's judge counts the time for which routers behind it were cut off | on the only way no packet enters the segment during an outage, so the account of row 6 sees next to nothing |

| simulated | before | after |
|---|---|---|
| a pair that blacks out for 1 s in 125 | never | 22 s after the second |
| a router on the only way, for 4 s in 120 | at the third | at the second |
| a gang with outages and normal overflow gets no verdict for, of 30 s | 23% | 14% |
| `rolling-upgrade`: segments that are `unstable`, four seeds | 0 | 0 |

**Cost.** A router that fails twice in ten minutes is `unstable` for 30 s, if others have no way but through it. So is a segment whose link has lost 0.6 s twice, or a quarter of a second four times.

## The watchlist

To keep the accounts through a restart would take a write for each interval, and a pardon must cancel debits. It is cheaper not to wait so long in the first place.

| a thin segment does not save up | the verdict comes after | and came after |
|---|---|---|
| for 20 s after a trace along it went unanswered | 20 s, and 50 s at worst with a restart | 35 s, and 65 s |
| for a minute after the pardon of an inner router | 38 to 49 s, on eight seeds | 45 to 64 s |

**Cost.** Up to four times the summaries on those segments, unless the judge lags. In `fuzz-53`, whose attacker is silent, control traffic rose by 5% and the loss by 0.8 points. The prototype behind those figures watched all segments by that neighbour.

A first form also watched the segments that *end* at a pardoned router, which show nothing of what it drops. `ARouterThatDroppedEverything` then failed: its attacker goes on lying after its pardon, and signs that no protected packet has arrived.
That earns it a verdict after 74 s without the watchlist too, and the test ends after 65 s.

## What the rule does not reach

| bug | why |
|---|---|
| [congestion-excuse](../bugs/open/congestion-excuse.md) | Nothing is forgotten there: the loss is declared. Rows 3 and 7 demand opposite verdicts for the same counts. The lead is a guaranteed rate that grows to an equal part of the link, for which the far end would have to count ingresses. That was not built |
| [down-but-used](../bugs/open/down-but-used.md) | It is one outage, and that must stay free. Its test fails as before |
| [full-slots](../bugs/open/full-slots.md) | The verdict is remembered already, and waits for a slot's rest. Nothing new was built |
| [lagging-judge](../bugs/open/lagging-judge.md) | With [this patch](lagging-judge.patch), for the commit that adds it, a judge that only pauses briefly holds counted loss against a segment. That mends the test, and 18 others of lagging routers hold. But on a shared host a judge's pauses are the only sign of its neighbours' longer ones, and no real routers were run with it. It is not kept |
| five packets a second | The verdicts came at the same times, up to 86 s. So few losses are within the 4 packets that overflow always explains |

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "The account":**

| debits | result |
|---|---|
| 1% in each of nine summaries or intervals running, even under [overload](../../docs/reference/policy.md#overload). Loss is passed over if either end was short of CPU and stood still for 0.5 s, and silence if the upstream end did. After an interval that was never answered, later ones count once two questions about each have gone unanswered | `lossy`; `unstable` if the next hop is among several neighbours that stall |

**From `policy.md`, "Blackouts":**

| an outage costs | the time |
|---|---|
| a segment that has been in use for 30 s, if it lost 10 packets or more | in which it usually carries what it lost |
| a link, if it cut off the neighbour and a router behind that, and left this router with over half of the mesh | for which it has been down, if that is over 1.15 s |

## Two partitions

`healing` then failed on two seeds of four, its own among them. It cuts the mesh in two twice, two minutes apart, and one link crosses both cuts. A segment over that link was `unstable` after the second.
So an outage is not counted if there are other ways to the segment's far end, and all of them failed too. Both seeds then hold. Attackers that sit on all of several ways gain what they had before the rule.

## A busy segment after a pardon

`test_one_rule.py` failed once in the gate, and in 4 of 6 runs on a quieter host. In each the pardoned router was back just before an interval ended, and its segments were `lossy` before their summaries proved anything.
We guessed that the watchlist had those first few packets judged at once, and let it pass over a segment whose next interval is busy (ed6b08dd). That was wrong: 3 runs of 5 still failed so. It is taken back.

The cause is older than that test. An interval is evidence only if the segment's sessions are 3 s older than it. So a router that returns in the last 3 s of an interval has two that are blind.
Its lies in them gave `lossy`, and the traffic left before an interval that could convict it had any packets. The test's pardon follows a conviction, and quicker verdicts had moved it into those 3 s.
The same wheel in the simulator, with pardons at 20 moments of an interval, showed it at once:

| | runs with no second conviction |
|---|---|
| 0d33c3a5 | 11 of 20 |
| [the two blind intervals share one summary](patient-attackers-one-summary.patch) | 22 of 140. A way that had traffic only at first, as its link came up sooner, was still `lossy` |
| a contradiction in those intervals is a strike | 0 of 240 |

The last is kept. It needs a pardon, and the third strike still brings `lossy`. The price: a router whose egress hides its lies is left up to 10 s later, and convicted 5 s later than where it was before.
A second reader broke its first form, which took a span of any length for one strike: by withholding openings and resetting a link, a pardoned router altered every packet for 30 s with no verdict. Only a single interval counts now, and `pardoned_test.cc` has that attack.
We did not make the intervals evidence, which would touch the proof of promise 1, nor keep transit off the router until they are over, which would slow every honest return.
