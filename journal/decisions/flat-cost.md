# What news costs a router on a large map

## The problem

We profiled `continent 640` in the simulator, by second and by step. We expected advertisements and path searches. Searches were 2% of the CPU.
With `f` = 20 the cost was the ledger's: a conviction holds 21 accusations, has 8 kB, crossed every link, and took each router several searches for culprits.
And at 3,200 routers three items a second made a storm, in which failover took 1.7 s with CPU to spare.

All figures are single runs on a busy machine. Times vary by half, and counts do not.

## What each change gains

The changes were measured together. Each row gives the figure that belongs to its own mechanism.

| `continent 640`, for each router | before | after | by |
|---|---|---|---|
| control, kB/s | 88 | 42 | |
| records, kB/s | 60 | 17 | large findings go on feeds, and the next row |
| records stored | about 100 | 52 | accusations are gathered for (`f` − 1)/4 s |
| offers of advertisements, kB/s | 3.1 | 0.6 | digests of groups; no turn while news pours in |
| CPU in the two worst seconds, ms, without signature checks | 156 | 80 | those, a search for culprits that copies no segments, and certificates that are parsed once |
| longest step of any router, ms | 190 | 27 | an index of names: a restarted router parsed certificates for each blamed one |
| steps over 20 ms, in the whole mesh | 90 | 2 | |
| **the longest that a conviction took to cross the mesh, s** | 0.21 | **0.30** | the price of feeds |

- **Storms.** The tick of 0.1 s is gone, and dead times and searches follow measured waits. Failover at 3,200 routers fell from 1.7 to 0.75 s.
- **Musters** go up a tree, and only the missing answers are flooded. Among 24 routers that takes under 1,728 messages, where a flood took 8,112. It was not run larger.
- **Not measured by themselves:** bad news beyond 64 items goes on feeds; `tallyd`'s status each second walks no map; prefixes are read ahead of the first packet; full budgets are forgotten.
- **A cold start of 2,560 routers** sends 2.1 GB, and 0.1 more in the next 2 s. Before feeds and the roster it was 18.8 GB.

## 3,200 routers against 640

`scripts/bench growth` at 010bce74, seed 1, one run each. The target for control is 1.3 times. *Dropper* has 2,000 packets/s a router, full queues and one attacker. *Continent* has 200, twenty attackers and dark sites.

| kB/s a router | dropper, 640 | 3,200 | continent, 640 | 3,200 |
|---|---|---|---|---|
| reports | 4.64 | **11.34** | 0.28 | 0.79 |
| admissions and their offers | 1.98 | **3.65** | | |
| markers and framing | 1.19 | **2.18** | 0.32 | 0.98 |
| advertisements | | | 2.55 | **11.56** |
| their offers | 0.94 | 0.22 | 1.05 | 1.94 |
| records | 2.28 | 1.84 | 16.21 | 16.21 |
| hellos | 3.17 | 3.30 | 3.67 | 3.72 |
| summaries | 2.60 | 2.70 | 2.31 | 0.95 |
| copies | 0.61 | 0.31 | 3.96 | 2.27 |
| all | 19.65 | 28.12, **1.43 times** | 33.66 | 42.22, 1.25 times |
| hops a packet | 6.7 | 14.6 | 7.6 | 16.1 |
| signature checks/s | 5.9 | 9.9 | 24 | 49 |
| the cold start of all, GB | 0.19 | 4.15 | 0.17 | 3.26 |
| longest step of any router, ms, on a crowded machine | 11 | 58 | 13 | 29 |

- **We had expected admissions to be the cause.** They are a fifth of the dropper's growth, and reports four fifths. A report grows from 66 to 126 bytes, as it carries its route and a note from each busy link,
  and these maps grow wider with the square root of their size. [A label for the route](long-routes.md#reports-keep-their-route) would save too little, so the notes would have to shrink.
- Advertisements grow with the fault: a twentieth of the sites is five times as many routers, and each router hears of each.
- **The dropper's victim got under half for 5 and 10 s,** and at 3,200 still lost 42% at the end, though every check held. Queues that were sized to lose 1% lost 4.6% over the run. It has [since been traced](../bugs/open/wide-victim.md).
- In `continent 640`, one attacker is now never excluded. It harmed [four packets that were doomed anyway](../bugs/open/harm-before-a-failure.md), and two more. The trace then met a lie of the next router, also an attacker, which was convicted, and the victim left both.

## What failed

- **Measured patience amid stalls.** `ARouterAmidAShortage.FailsNoLinkForAFirstStall` failed, so patience has no limit there, as before.
- **Four times the longest wait, however long.** That was on `main` for half an hour, and was worse in an overload. Waits do not grow smoothly, but leap when a socket backs up.
  And fewer records probably meant fewer storms, for as many signature checks. So any wait over 45 ms now lifts the limit, and a large finding counts as its accusations. The two were tried only together.

  | `continent 352` for 29 s, 0.012 cores a router, 20 ms batches; seeds 2 to 5 | false link failures | `outage_s` | `excluded_s` |
  |---|---|---|---|
  | before all this | 50, 60, 70, 10 | 0, 0, 1, 0 | 1.4, 1.3, 2.0, 1.0 |
  | four times the wait | 108, 216, 104 | 1, 4, 5 | 2.3, 2.4, 3.7 |
  | **as chosen** | 20, 30, 10, 64 | 0, 1, 1, 1 | 1.3, 2.9, 1.5, 4.5 |
  | and gathering for 1 s | 0, 116, 0, 58 | 0, 2, 0, 2 | 1.7, 2.0, 1.6, 2.2 |

  **In that overload exclusion is still slower than before.** We have not found why. The simulator charges nothing for a record but its signatures and datagrams, so it hides most of the gain.
- **Full patience while the map grows.** An overloaded cold start failed as many links with it (18 to 76) as before all this (26 to 65).
- **Not built:** relays for findings chosen from common neighbours, which should cost no extra hop; findings that refer to accusations by key, which saves little once those are gathered.

## What is left

- At 1,280 routers the longest step was 49 ms, and 33 steps were over 20 ms. The examiner's searches, the first packet and the choice of a finding's grounds have been cut since, and at 3,200 the longest is 29 to 58 ms, against a target of 20.
- A router whose turns exceed 45 ms fails over in a storm as slowly as before.
- A link that fails falsely in a cold start, and again when its far end goes dark, is called `unstable`.
- Liars among a router's feeders can each delay a large finding by 1/`f` s and a round trip.
- [large-meshes](large-meshes.md) has the later state of each target.
- In one run of `excuses` after these changes, the attacker of the thin stream never struck. We did not find which change redrew it.

## Edited tests

- `ANeighbour.ThatIsKnownToBeBusyGetsFourDeadTimesAtOnce` called `set_patient(true)`, and calls `set_patience(10s)`. It demands the same four dead times, and now also their cap.
- `dense_mesh` in `feeds_test.cc` takes `f` as a parameter. The older tests get the same 7.

**A second reader** finds both as strict. The new `AnOverloadState.IsOnlyAsPatient…` had its waits shortened with the later rule, and now demands full patience sooner.

The reader also found that a finding was always asked for next of the neighbour with the lowest id. So one liar that kept repeating its offer could keep a conviction from a router whose feeders withheld it.
The oldest offer now goes first: see `IsAskedOfAnHonestNeighborHoweverOftenALiarOffersIt`. Each liar can still cost 1/`f` s at each router that it is linked to, and how far that can add up along a way was not tried.
