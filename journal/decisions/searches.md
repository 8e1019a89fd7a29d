# Cheaper searches, and one budget for them

**The problem.** No packet moves during a path search. With [real CPU time charged](measured-cpu.md), a blackout at 1,600 routers kept the large ingresses in one step for up to 152 ms, and `Tree::search` was 19% of all the CPU in that storm.
The ingress took a dark site for a router that resets its links, so each egress behind it got suspects, and a search of its own at every change of the map. At Harrowgate's 640 processes, searches take 0.25 to 0.4 cores more after each verdict.

## Searches with the same results

One core, warm caches, on `bench/carriers.py`'s maps with twenty suspects and a twentieth of the sites barred. In µs:

| | 640 routers | 3,200 |
|---|---|---|
| a whole tree, before; with the heap below | 185; 97 | 1,048; 521 |
| the same with a surcharge on each link | 223; 127 | 1,344; 695 |
| one route, before; with that heap; guided | 60; 41; 13 | 488; 274; 130 |
| routers that a guided search passes | 36 | 544 |

- **The heap** (`routing/frontier.h`) holds each router once. A router with 33 links is offered several ever shorter ways, and `std::priority_queue` kept them all. The tree also notes whether any branch is too long, in place of a walk from every router back to the source. These two were measured together.
- **The guide** (`routing/guide.h`) is A*, with this router as the only landmark. It measures the certified map once, so a storm does not make it measure again; the price is a wider corridor round failures.
  It finds every cheapest way, and breaks ties as a tree does. If that route crosses a segment or is too long, a tree decides. So the result is the same, and a test compares them on random maps.

A first prototype broke ties from the far end, and so was only used above 1,000 routers. It also measured its guide again at every revision.
Searches with a surcharge are not guided: an unused link costs 1.5 to 3.5 times its least length, so the bound would be weak. That was argued, and not tried.

## One budget

Steering and the examiner each had a budget that counted every search as the whole map, and the rest had none. `RouteTable::has_time` counts the routers that searches and checks of routes really pass, and allows 5,120 in 20 ms. These wait for it:

- the searches of a steering round, and those for ways out of what is shunned;
- a look for a better home, if all of an egress's routes are up and bear no penalty;
- suspicions that come from failed links, beyond one in each poll.

Traffic leaves a failed or excluded route at once, and a trace's finding is acted on at once, whatever that costs. The examiner has 12,800 routers in each poll on top, so a victim never waits behind the rest. With guided searches that is more routes than before.
The simulator's fixed price follows the same count. A whole tree costs what it did.

In a storm the inquest waits 3.45 s in place of 1.15 before it suspects a router for failed links, but only while an end of the link has not advertised since. The prototype waited for any router.
**The cost:** in a storm, a router that resets its links and keeps quiet about it holds its victim 2.3 s longer.

The prototype that kept a home while its distance and penalty were unchanged is not taken. It could keep a different one of two equal routes, so it too needed a rule for large meshes, and alone it did not shorten the longest step.

## A trace on a full link

Each trace read every frame that the next link held, and a hub that is late holds more and is asked more: 47% of a collapsing hub's time at 3,200 routers. `link/stamp_search.h` reads a parcel once, and keeps four bytes for each packet. Of the frames that wait in line it reads only those of the packet's ingress, and the asker pays for those and for the packets in flight, as it did.
So the cost is not quite that of an idle link: with 2,000 packets held, a trace looks at under 100 parcels and frames.

A route that misses the cache of cleared routes is no longer walked for new links, unless a certificate has just come.

## The test bed's own cost

Every router of a run with attackers has an attack stage, and the seam stored the marks of each dated transit packet for it: 24% of a hub at rest, in the prototype's profile. A stage that has no campaign is shown no packet. This is no gain for `tallyd`, which has no stage. A hub that does attack still pays for its notes.
At 1,600 routers and 1,000 packets/s it shows no gain: the ten busiest hubs take 51 ms in a second at rest, with it and without. It was not measured apart at 3,200.

## All together

With [dark sites](dark-sites.md) and [fewer records](findings-by-offers.md). `bench/continent.py N 1 PPS --measured`, cut to 18 s: three attackers begin in seconds 3 to 5, ten just after second 7, and the sites are dark from 7 to 13.
The figures are for seconds 7 to 18. Each is one run on a busy machine, without the compiler's profile, and runs differed by a tenth in CPU time.

| | 1,600 at 1,000 packets/s: before | after | 3,200 at 2,000: after | the aim at 3,200 |
|---|---|---|---|---|
| longest step: ten largest ingresses; ten busiest hubs, ms | 152; 20 | 15; 24 | 29; 55 | 20; 40 |
| a large ingress: CPU, s; searches | 1.93; 2,250 | 1.06; 321 | 3.08; 853 | |
| mean router: CPU, s; control, MB | 0.44; 1.64 | 0.42; 1.68 | 0.67; 2.06 | ; 1.3 |
| delivered in seconds 7; 8; 10, %. 95 can be | 84; 87; 89 | 92; 94; 88 | 61; 89; 94 | 94 in second 10 |
| lost in all; reordered, % | 6.3; 4.6 | 5.5; 0.1 | 7.1; 2.4 | |
| a victim's outage; slowest exclusion, s | 2; 2.86 | 1; 1.42 | 1; 10.4 | 1; 5 |
| sound things excluded | 0 | 0 | 0 | 0 |

No promise broke, and no hub collapsed. The run at 3,200 took 16 minutes on four cores, and has no twin from before. Its second 10 delivered 93.9%, and the next two 92.6 and 95.5.
So it misses the aims for steps, control and exclusion. The 10.4 s is s132-c4, which struck first as the sites went dark, last 9.6 s later, and was accused only then. That may be [harm before a failure](../bugs/open/harm-before-a-failure.md).
Of the other attackers that struck, each stopped within 1.8 s, and a router at the far west had its accusation within 2.8 s. The scenario's `bypass_s` and `settled_loss` need a longer run than this cut.

The budget, the wait before suspecting and the index of parcels were not measured by themselves. Packets refused as `barred` after convictions are now about as large a loss as the blackout's, and rose from 11 to 15 percent-seconds at 1,600 routers; we do not know why.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Egress and primary route":**

No packet moves during a search, so an ingress spends about 2 ms in 20 on what can wait: a bucket whose route is up and clean may learn of a shorter one some polls late. A victim's searches do not wait.
