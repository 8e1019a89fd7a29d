# Long steps, the return's hub and control bytes at 3,200 routers

**The problem.** With [rails](rails.md#in-the-rig), three rows still missed: the longest step, the busiest router as the dark sites return, and control traffic in the storm.
To find the causes, the rig took a stack trace every millisecond within each step, and kept those of steps over 11 ms. Offers were counted in an exact run of 800 routers with ten dark sites.

## Causes and changes

| what was measured | the change | its gain |
|---|---|---|
| The copy tester was 54% of the ingresses' steps of over 15 ms. The largest is no attacker's victim, but had lost packets across accused links | A test that has seen no malice searches an eighth as much in a poll | 22% of the steps of over 14 ms |
| One step of 31 ms heeded notices. Others gave up many runs, or reviewed every failed route | Each has a share of a poll | That ingress: 19 ms |
| Every ingress took 18 to 20 ms to save its counts of harm | One copy fewer | Not measured apart |
| Naming took up to 245 ms. Its search tried each accuser of each culprit | A router that lies in one segment only is not tried | No such step came again |
| The first router of a site to return took all eight rails | Routes keep off the site until it is whole, for 5 s at most | 51 and 29 times the mean on seed 1, then 17 |
| Offers were mostly spelt out, as a blackout's news stays below 256 authors a turn | Digests from 33 offers on | From 65 on, at 800 routers: 116 to 68 kB |
| One group that differed had all other offers spelt out too | Only that group is | Not measured apart |
| An egress traces altered packets 1.3 times a second on 30 routers. Naming took so long that the summaries' accusations were flooded: some 170 kB on seed 2 | A long trace that finds a new contradiction is refunded | **Not shown:** records on seed 1 went from 270 to 257 kB |

**What lost.** [Good news that waits 0.48 s in a mesh of 3,200](short-steps-good-news.patch) was to halve the advertisements of the return. They were as many (3,450 against 3,260), so it is out.

**The costs.** Traffic keeps a detour up to 5 s longer. If all its feeders lie, bulk news of 33 to 256 authors takes a turn or two longer on a link. Notices beyond some hundreds wait a poll.

## Every run

2,000 packets/s, four cores of a busy host, no compiler profile. The cut runs are as in [rails](rails.md#in-the-rig). All were stopped before their end, so **none was judged** for blame, exclusion or outage.

| | seed 1, cut: before | seed 1, cut: between | seed 3, uncut | seed 4, cut | the aim |
|---|---|---|---|---|---|
| seconds counted | 7 to 16 | 7 to 17 | 21 to 30, without the return | 7 to 17 | |
| longest step: ten largest ingresses; ten busiest hubs, ms | **38**; 16 | **31**; 19 | **35**; 19 | **20.2**; 39 | 20; 40 |
| busiest router against the mean: while dark; at the return | 18; **29** | 18; 17 | 16; not reached | 15; 14 | 20 |
| control, MB a router | **1.38** | **1.34** | 0.70 so far | **1.32** | 1.3 |
| delivered 3 s after the blackout, % | 94.7 | 94.6 | 95.3 | 94.6 | 94 |

The first two had the sampler. *Between* has the good news that lost, and lacks the change to groups that differ. It also has other work of that day, and its first second of the blackout has 55 kB fewer advertisements, which none of these changes explains.
Seeds 3 and 4 are fresh, and have the final rules. The uncut run was stopped at 28 GiB of memory.

## What still stands in the way

[A later page](the-whole-storm.md) has whole runs, and traces the later delivery.

- **The largest ingress repeats some 13,000 packets in the second of the blackout,** and its two longest steps are mostly that. They must leave before the new packets of their flows. To spread them would need a queue for those too.
  The steps of seed 3, where four of the ten largest exceed 20 ms, were not sampled.
- **Delivery is whole a second later after the return.** Second 15 delivered 100% before, and 94 and 95% since, with and without the good news that waits. The wait for a whole site may be the cause, or that day's other work. It was not traced.
- **Offers are still 0.15 MB on seed 4,** four fifths of it after the return. A digest may be stale by the time that it is compared, and its group is then spelt out. One more try by digest was not built.
- **`Fib::rebuild` takes 15 to 43 ms** at some core routers. The longest came together, as the process grew, so fresh pages may be the cause. The hub's 39 ms on seed 4 was not sampled.
- **A returning router takes up to 33 ms** to read its neighbours' inventories.
