# 3,200 routers: each target, and where it stands

The aims were routes of 128 routers, a cost for each router that does not grow with the mesh, twenty attackers, and tools that keep up.
Figures are from the simulator unless they say otherwise. Those with a link were measured for that page, at its commit, and not again.

| target | figure | for a miss: what was tried, and the least that is possible |
|---|---|---|
| routes of 128 routers, at no cost to short ones | [met](long-routes.md) | |
| `long-haul` holds, simulated | [met](long-routes.md#results), on eight seeds | |
| and as processes | **held in 4 of 9 runs** [of the final code](long-routes.md#results) | Where we kept the records, the busy machine had stalled for longer than the dead time. Not run on a quiet one |
| the known issues of routes over eight routers end | **missed** | [A deadline that is spread over the route](long-routes.md#the-known-issues-of-routes-over-eight-routers-stay) mends them, and lets one attacker frame a segment. A step cannot be under the clocks' difference |
| thin flooding, a roster, appended admissions, measured storms, musters on a tree | built: [one](thin-flooding.md), [two](flat-cost.md) | |
| reports without their route | **not built** | [A label](long-routes.md#reports-keep-their-route) would save 4% of control, for state at each transit router |
| the memory that one ingress can cost a hub is bounded | met: [about 1.5 GB](../bugs/open/hub-stall.md#the-bound), for all ingresses together | A full hub drops packets on new routes, so sound segments through it become `lossy` |
| no step over 20 ms | **30 ms** in the first seconds after a restart; else 13 ms. On full links not measured again | [below](#long-steps) |
| `max_compromised` up to 32, and which routers can be named | [met](long-routes.md#who-can-be-named) | |
| `continent 3200` holds on three seeds | **two of three**: [bypassed in 0.9 and 0.3 s, excluded in 1.4 and 0.7](../runs/earlier-results/continent.md) | Seed 1 has harm only to packets that were lost anyway. [Copies along the failed route](../bugs/open/harm-before-a-failure.md) find one of its two attackers, and would spare no packet |
| the simulator: 3,200 in 12 GB and five minutes; 10,000 in 100 GB; a charge for CPU | [met](simulator-at-scale.md): 11.9 GB and 112 s; 57 GB | |
| control for each router at 3,200 is 1.3 times that at 640 | [1.25 in `continent`; **1.43** with a dropper on full links](flat-cost.md#3200-routers-against-640) | [below](#control) |
| a cold start of 2,560 routers in 4 GB | [met](flat-cost.md#what-each-change-gains): 2.2 GB | |
| `keygen` in 5 s | 4.9 and **7.3 s** for 3,200 routers, on three cores of a busy machine; 5.4 s of CPU | The target was set at 2,560. The slower run used no more CPU, so it waited, probably for the disk |
| `explain` from one router in 2 s | [met](customer-counts.md#tally-explain-at-3200-routers): 1.5 s, on made-up answers | |
| 3,200 real routers at 20,000 packets/s, while a machine loses power | **[no](../runs/continent-hosts.md)**: three runs at 2,000 packets/s lost 12 to 32%, and one at 20,000 lost 82% | 160 cores and 26 GB/s would do if the load were even, but no machine there carried a hub's 500 MB/s. The large ingresses stalled, and were not profiled |

## Long steps

The simulator times each turn of a router by its thread's clock, and adds 57 µs for each signature check. For these runs it also [took a stack each millisecond](large-meshes-stacks.patch) of a long turn.

**`continent 3200`, seed 1, 36 s.** Until the dark sites returned, the longest step after the cold start was 12.5 ms. Then 25 were over 20 ms, all at routers that had just restarted:

| steps | longest, ms | where | |
|---|---|---|---|
| 4 | 22 | inventories and offers of the whole map | before any link is up, so nothing waits |
| 20 | 30 | it draws findings for itself from the accusations that have come, at 4 ms each with `f` = 20, beside up to 208 signature checks | **not mended.** It is 0.6 s after the restart. The checks alone take 12 ms |
| 1 | 25 | it seeks the routes that used to cross an accused link | `routes_to` went on through every tie after it had enough routes, and now stops. Not timed again |

**The dropper's run, on full links.** At 1,280 routers a round of steering took up to 14 ms, nearly all in its eight to eleven searches. That would be 35 ms at 3,200, and is probably [the 58 ms](flat-cost.md#3200-routers-against-640) of a crowded machine.
So a poll now makes searches only until they cover 5,120 routers, and the round goes on in the next. Up to 640 routers nothing changes. At 1,280 the longest step of steering fell to 11 ms, and at 3,200 a poll makes three searches of a round, or four with shunning. The searches that make a split flow whole again are not counted.
Fewer searches in a round would have been simpler, but would have slowed relief where it is slowest.

The longest step at 1,280 is now 13 to 18 ms, as before: a batch of summaries' openings, in the same poll as the writing off of barred routes. The examiner's searches take 12 ms at either size. Nothing keeps such parts from meeting in one poll.

## Control

It is 28.1 kB/s against 19.7, and four fifths of the growth is reports. These maps widen with the square root of their size, so a packet crosses 2.2 times as many links, and so does its report.
For each packet that a router forwards, control *falls*, to 0.66 times. To reach 1.3 by reports alone, they would have to shrink by 48% at both sizes.

| by calculation, from [the counts](flat-cost.md#3200-routers-against-640) | growth |
|---|---|
| today | 1.43 |
| a label for the route, [which saves about a sixth of a report](long-routes.md#reports-keep-their-route) | 1.39 |
| reports of no bytes at all | 1.12 |

About half of a long report is notes of load, at 8 bytes for each busy link, of which 4 are its tag. One tag for all of them might come near the target.
But any router on the way could then spoil the notes of those nearer to the ingress, which it cannot today. That was not built.
