# The dip in an attack

## The problem

After [fixed-work](fixed-work.md) and [hashes](hashes.md), Harrowgate's 640 processes fitted 32 cores of an EPYC of family 25 at rest, in 27 to 29. But in the ten seconds of the attacks they carried half their load, and then came back slowly.
A verdict reached half of the routers in 0.09 s, and the last in 0.7 to 2 s.

All runs here are of seed 2647 and last 28 to 40 s, so the attacks weigh more than in the whole scenario.

## The cause was the disk

We took call stacks on family 26, and kept only the 0.4 s after each conviction. There the routers used 28 cores, against 19 at rest. **Six of those nine went to the disk,** mostly in the kernel's locks, as 640 stores share one.

| cores | |
|---|---|
| 1.9 | syncing SQLite's log |
| 1.9 | emptying that log, with its syncs and its truncation |
| 1.1 | the rest of a commit, the count and the mark |
| 0.5 | evidence files |
| 2.2 | all else in the router's loop: the ledger, searches, backup routes, and what a lag costs |

Blame stayed in the log, beside a spare copy, [until the next other write](detection.md). But the victims' detours fill links, so that write was a batch of admissions, which every router makes within a second.
So all 640 emptied their logs, at four syncs each, just as the conviction came.

**A wrong guess:** that convictions were slow because they are offered on most links, and must be asked for. Sent on every link, they reached all in 0.38 to 0.69 s, against 0.40 to 0.51.

## What was chosen

1. **Only the pulse empties the log.** It comes every 4 s, at different times in different routers. The spare copy was already unsynced for that long at a router with nothing else to write; now it is so at every router.
2. **With `batch_ms`, a conviction's evidence file waits 2 s,** as an accusation's does. The store has the evidence before anything is announced, as ever.
3. **Gathered accusations wait (`f` + 2)/4 s,** so 1.75 and not 1. Up to four more were flooded in a run, a moment before their conviction came back. A link whose accusation waits carries other ingresses' traffic for that much longer.
4. **The lab gives no router less than the mean share of the cores.** It was half of it. A record costs a small router as much as a hub, and small ones were always last to obey.

Two runs each, in turn, on family 25. The first three were timed only together. In the run marked * the host took half a core.

| | packets/s | lost, % | excluded, s | named, s |
|---|---|---|---|---|
| before | 15,867*; 17,273 | 17.3; 10.9 | 1.1; 2.4 | 3.6; 3.9 |
| 1 to 3 | 18,455; 18,122 | 6.6; 7.4 | 1.0; 0.9 | 2.7; 3.4 |
| **1 to 4** | 18,936; 18,007 | 4.5; 8.0 | 0.66; 0.56 | 1.6; 2.4 |
| 1 to 3, and no fast reroute at all | 18,578; 18,184 | 5.9; 7.6 | 1.1; 1.0 | 2.3; 3.1 |
| another sitting: 1 to 4 | 17,975 | 8.2 | 0.86 | 2.1 |
| and twice the mean share at least | 16,408* | 15.7 | 1.9 | 3.1 |

## When three sites return

In `site-lost` the mesh carried a third of its load for eight seconds after 48 routers had restarted. Three cores went to one loop. A router that returns calls itself drained until it knows the map,
and while anything was drained, every router went over all its idle segments at each change of the map. It now does so only after a failure, and only for segments through a drained router. That was not timed by itself.

What is left there: 3 cores of signatures, mostly of advertisements, about 2 to send and read those, and 1 to check routes. Small ingresses then stand still for a second or two, which is their streams' outage.

## What lost

| | result |
|---|---|
| [Turns of 28, 40, 60 and 80 ms](the-dip-turns.patch) | A packet and hop costs 7 to 17% less, but exclusion takes 2.7 to 4.1 s, and naming 4.8 to 8.4 |
| Shedding from turns of 65 or 100 ms, or never | Exclusion takes 2.2 to 5.1 s |
| Taking shed load back sooner | 3.7 s |
| No niceness | The mesh collapses |
| `SCHED_RR` for all routers, so that no turn is interrupted | It collapsed in six runs of six, and signatures then took 15 to 17 cores |
| No flooding of admissions, as a bound | Exclusion in 1.1 to 1.6 s, as before |
| [In a storm, shedding only from turns of 150 ms](the-dip-storm.patch), or not at all | `flood` seemed to lose 0.8 and 0.23%, against 1.9. **But that is the lab's counting:** its customers forget what is due beyond 0.1 s of a turn, and the packets carried rose by only 1 to 2%. In `site-lost` naming took 4.4 s, against 2.7 |

## The roofline

**CPU.** On family 26 the mesh takes 15 cores at 10,000 packets/s (`flood`, before its attack) and 20 at 20,000. So about 10 do not depend on the load: 32,000 turns and 440,000 datagrams a second, each with cold caches.
The kernel's sockets take 4.4 cores, hashes and encryption 3.3, copying 0.8, waking 0.8, and the lab's customers 0.6. That is 10 with no router at all. For 16 cores everything else would have to cost 40% less, and no function of it has over 5%.
Longer turns are the only large lever, and they cost the main job's number.

**Time.** A hop waits half a turn, 10 ms, and the streams' routes have 5 to 8.

| step | at best, s |
|---|---|
| a gap reaches the egress, and its report the ingress | 0.12 to 0.2 |
| the trace reaches the liar, and blame is stored | 0.04 to 0.08 |
| blame reaches the last router, with a sync at each hop | 0.10 to 0.15 |
| **excluded** | **0.26 to 0.43** |
| the trace returns; copies draw six strikes of 2%; their reports and traces | 0.1; 0.3; 0.35 |
| the conviction reaches the last router | 0.15 |
| **named** | **about 1.15** |

A second colluder is accused only by its own first strike on a copy, and shares the ingress's thin links, so it takes 0.5 s more. 1.3 s is thus out of reach for that pair with turns of 20 ms.
Shorter copies would fit those links, but a suspect could tell them from the victim's packets.

## A second reader

Blame is still synced in the log before it is confirmed, and a router that seals nothing still writes its pulse. The spare copies are not synced, so a loss of power that also damages the log can cost the blame since the last pulse.
That was at most 4 s before too, but another write often came sooner. The tests of lost writes, of real and failing disks and of planned work pass on real routers.

The lab's new shares change the conditions of crowded runs, and not the router. Figures from before and after them do not compare two routers alone.

## The last check

All runs of 00c48ddc. Its lab uses offloads, cheaper attackers and the weights above, and its compiler was trained on a cut of this scenario. So the gains over earlier versions are not the router's alone.
"Taken" is how many cores the host took on average, where that was over a half.

**Beside earlier versions:** seed 2647 for 50 s on family 25, in turn.

| | cores at rest | at the end | packets/s | bypassed, s | excluded, s | named, s | lost, % | control, % |
|---|---|---|---|---|---|---|---|---|
| bb59a2c | 30.9; 29.1; 30.5 | 30.7; 31.2; 31.3 | 19,150; 19,031; 18,654 | 1.6; 0.9; 1.6 | 1.6; 1.2; 1.4 | 3.8; 3.7; 3.9 | | 0.32; 0.32; 0.31 |
| ours | 27.4; 28.7; 28.0 | 30.0; 30.3; 30.0 | 18,828; 18,270; 18,780 | 0.39; 0.40; 0.33 | 1.3; 0.75; 0.60 | 2.3; 1.9; 2.7 | 4.6; 6.7; 4.6 | 0.44; 0.44; 0.47 |
| d0ea2076; 3.2 taken in the first | 26.7; 30.9; 31.5 | 27.2; 31.0; 31.3 | 6,562; 9,553; 10,007 | never | never; never; 19 | never; never; 22 | 49; 35; 38 | 2.2; 1.6; 1.9 |
| ours; 0.8 taken in the first | 28.4; 28.6; 29.1 | 28.6; 29.6; 30.3 | 16,860; 18,736; 18,175 | 0.83; 0.24; 0.54 | 1.2; 0.59; 0.86 | 3.4; 2.5; 2.7 | 12.8; 5.1; 6.9 | 0.45; 0.47; 0.44 |

**Whole scenarios.** Bold figures miss their file's limits. No run blamed or excluded anything sound, or disputed an epoch.

| family | run | taken | bypassed, s | excluded, s | named, s | outage, s | lost, % | in queues | control, % | packets/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 26 | `harrowgate`, seed 8, beside some idle work | | 0.22 | 0.32 | 1.9 | 1 | 7.9 | 6.9 | 0.497 | **18,948** |
| 26 | seed 32704 | | 0.35 | 0.39 | 1.5 | 1 | 1.3 | 1.2 | 0.32 | 19,832 |
| 26 | seed 4766 | | 0.31 | 0.48 | 1.8 | **2** | 1.1 | 1.0 | 0.33 | 19,940 |
| 26 | seed 87 | | 0.22 | 0.36 | 1.5 | **2** | **16.0** | 15.8 | **0.55** | **17,781** |
| 26 | seed 24432 | | 0.30 | 0.38 | 1.8 | 1 | **9.0** | 8.6 | 0.44 | **18,826** |
| 25 | seed 10704, by `bench/crowded` | | 0.41 | 0.87 | 3.9 | 1 | 6.3 | 2.4 | 0.45 | **18,366** |
| 25 | seed 8 | 6.0 | 0.63 | **2.5** | 4.1 | **2** | **47** | 3.6 | **0.56** | **10,281** |
| 25 | seed 31519 | 2.0 | 0.42 | 0.97 | 2.5 | 1 | **25** | 3.5 | 0.48 | **14,656** |
| 25 | seed 13223 | 3.5 | 1.2 | 1.9 | 3.6 | 1 | **29** | 1.7 | 0.46 | **13,479** |
| 25 | seed 2630 | 0.5 | 0.51 | 1.4 | 4.4 | **4** | **23** | 6.2 | **0.56** | **15,253** |
| 25 | seed 14257 | 3.1 | 1.1 | 1.4 | 2.9 | 1 | **30** | 1.6 | **0.503** | **13,303** |
| 25 | seed 8, on 12 cores | | 0.86 | 1.1 | 3.8 | **3** | **65** | 0.7 | **0.68** | **6,449** |
| 25 | `flood` | 2.3 | 0.12 | 0.35 | 1.4 | **2** | **9.2** | 0 | 0.96 | 8,419 |
| 25 | seed 8446 | | 0.22 | 0.26 | 1.3 | 0 | **1.4** | 0 | 0.64 | 9,651 |
| 25 | `site-lost` | | 0.30 | 0.83 | 2.9 | 2 | 17 | 5.3 | 0.73 | **15,882** |

**On family 26 the bottleneck has moved from the CPU to the links.** On three seeds of five, 7 to 16% is lost in queues. We have not worked out how much of that the best routing could carry without the convicts. That is the next step.
