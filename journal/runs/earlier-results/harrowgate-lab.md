# Harrowgate as 640 processes on one machine

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

`scripts/bench harrowgate`

The whole scenario on a virtual 32-core AMD EPYC with nothing else to do, one run each, of `8c03320`. Misses are bold.
Such a machine's host sometimes takes its cores away, so the time lost that way is given.

| | seed 8 | seed 9 | seed 10 | limit |
|---|---|---|---|---|
| `scripts/check-run` | **missed** | holds | holds | |
| wrongly blamed or `lossy`, blame lifted, false link failures | 0 | 0 | 0 | 0 |
| announced before stored or unrecorded, epochs in dispute, routers not sealing | 0 | 0 | 0 | 0 |
| attacks that never struck | **1** | 0 | 0 | 0 |
| bypass, s | 1.07 | 1.16 | 1.11 | 5 |
| excluded everywhere, s | 1.35 | 1.82 | 1.29 | 5 |
| named, s | 4.19 | 4.88 | 3.18 | 30 |
| outage, s | 0 | 0 | 1 | 1 |
| control, % of data | 0.37 | 0.30 | 0.29 | 0.5 |
| the same, on the worst link with over the mean load | 2.3 | 2.1 | 2.1 | |
| headers, % of data | 11.7 | 11.7 | 11.5 | |
| packets/s a router | **18,474** | 19,444 | 19,521 | at least 19,000 |
| lost in queues, % | 10.8 | 3.6 | 3.9 | at least 0.4 |
| delivered, % of offered | 88.5 | 95.6 | 95.8 | |
| cold start, s | 8.8 | 8.3 | 8.2 | 15 |
| memory of the median router, MB | 27 | 26 | 25 | 64 |
| and of the largest | 151 | 144 | 145 | 256 |
| cores used | 31.0 | 29.2 | 28.8 | 32 |
| CPU for a packet and hop, µs | 2.62 | 2.34 | 2.31 | |
| core-seconds lost to the host | 5.8 | 1.1 | 0.6 | |

With seed 8 the convicted routers carried a fifth of the traffic. Their detours lose a tenth of all packets, and the
machine has no core to spare: [the reasons](../../replaced/scale.md#why-seed-8-loses-a-tenth). In that run one attack also
harmed no packet, so its times are of the others. The records were not kept, and we do not know why; no run below showed it.

In such a crowded lab routers wake every 20 ms and their dead time is 800 ms ([why](../../replaced/scale.md)). For some
seconds around the verdicts they count as [overloaded](../../replaced/overload.md). The lab also nices routers by their
expected load, with weights that were fitted on Harrowgate.

## The last code

`534a0d5`, which differs by one small change of routing, was run on two machines, in this order. Each cell has seeds 8, 9 and 10.

| | a 32-core machine that we also work on | an idle one, as above |
|---|---|---|
| `scripts/check-run` | **missed, missed, missed** | **missed**, holds, holds |
| packets/s a router | **18,033**, **18,943**, **16,302** | **16,858**, 19,199, 19,469 |
| bypass, s | 0.84, 1.38, **9.79** | 1.26, 1.39, 0.96 |
| excluded everywhere, s | 1.36, 1.63, **6.94** | 1.74, 1.31, 1.01 |
| named, s | 4.04, 3.70, 7.08 | 3.92, 4.84, 3.64 |
| outage, s | 1, **2**, 1 | 0, 0, 0 |
| control, % of data | 0.37, 0.31, 0.38 | 0.37, 0.31, 0.29 |
| cold start, s | 8.2, 7.7, 9.5 | 9.3, 9.2, 8.2 |
| largest router, MB | 148, 141, 164 | 146, 143, 150 |
| CPU for a packet and hop, µs | 2.69, 2.54, 3.00 | 2.76, 2.44, 2.30 |
| core-seconds lost to the host | not recorded | 98, 17, 0.4 |

None of the six had a wrong or `lossy` verdict, a false link failure, or an attack that never struck. The lab has no CPU to
spare, so a slower machine shows at once. The 9.79 s came in the run where a packet cost most; its cause was not traced.

## Other runs, and half the rate

On machines of the same kind. Half the rate is `scripts/bench harrowgate --pps 10000`, which takes 18 to 21 cores.
Each cell has seeds 8, 9 and 10. No run missed a limit that is not shown.

| commit | offered | packets/s a router | control, % of data | bypass, s | excluded, s | named, s |
|---|---|---|---|---|---|---|
| `9b1f4a6` | 20,000 | **18,964**, 19,355, 19,455 | 0.37, 0.30, 0.28 | 0.87, 0.94, 1.05 | 1.18, 1.10, 1.61 | 3.6, 3.7, 4.5 |
| `f01195a` | 20,000 | **18,189**, 19,366, 19,422 | 0.38, 0.30, 0.29 | 1.07, 0.96, 0.84 | 1.13, 1.20, 1.29 | 3.1, 3.9, 4.0 |
| `9b1f4a6` | 10,000 | 9,608, 9,875, 9,846 | **0.605**, **0.530**, 0.493 | 0.87, 1.01, 0.93 | 1.00, 1.34, 0.92 | 3.8, 3.8, 2.7 |
| `f41c3d0`, before a rebase | 10,000 | 9,621, 9,852, 9,854 | **0.611**, 0.496, 0.483 | 0.96, 0.99, 0.72 | 0.98, 1.13, 0.99 | 3.5, 3.8, 3.5 |

Seed 8 was run twice more at the full rate with that last build: **18,496**, and **17,404** under a profiler.
Control is nearly the same number of bytes at either rate ([what they are](../../replaced/scale.md#what-control-is-made-of)).
At `f496ff0`, seeds 8 and 9 [collapsed](../../replaced/overload.md).

## With too few cores

Earlier commits. No run had a wrong or `lossy` verdict, a link failure after second 0, or an epoch in dispute.

| | core-seconds lost to the host | packets/s a router | bypass, s | excluded, s | named, s | other limits |
|---|---|---|---|---|---|---|
| `83249d1`, seed 8 | 245 | **15,685** | 1.3 | 1.8 | 6.2 | met |
| seed 9 | 192 | **17,500** | 1.0 | 1.5 | 4.4 | met |
| seed 10 | 186 | **17,614** | 1.5 | 4.4 | 4.4 | met |
| `b17cf2e`, seed 8 cut to 45 s, 40,000 packets/s offered | 10 | 20,747 | 1.6 | 2.1 | 5.2 | met, but the largest router held **260 MB** |

Memory over 30 minutes has [a page of its own](memory.md).
