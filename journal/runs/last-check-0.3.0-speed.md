# The last check of 0.3.0: speed

40ed82e4, near the end of a round of bug fixes, beside a01601c2, from before it. Later commits were not measured.

**With 640 processes 40ed82e4 is slower.** On every seed of both scenarios it carried fewer packets, lost more, sent more control traffic, and excluded and named later.
We have not looked for the cause. One router's transit shows no loss of speed. No run of either commit blamed a sound router.

## How it was run

On 32 virtual cores of an AMD EPYC (family 25) that ran nothing else, on a shared host. There were three rounds, with seeds 5201 to 5203, and no warm-up. In each, a01601c2 and then 40ed82e4 ran:

1. `bench/crowded`, with the round's seed in place of `$RANDOM`;
2. the same with `examples/scenarios/site-lost.yaml` as its scenario;
3. `bench/line_rate.py --parts transit --rounds 1`.

The order never changed, so an effect of going second cannot be ruled out. The machine also waited longer for its host under 40ed82e4 in each round.
But a01601c2 with 70 s of waiting did better in Harrowgate than 40ed82e4 with 13. These figures are of all three steps together:

| seeds 5201; 5202; 5203 | a01601c2 | 40ed82e4 |
|---|---|---|
| elapsed, s | 267; 264; 264 | 273; 277; 274 |
| CPU, s | 5,781; 5,583; 5,682 | 5,988; 6,004; 5,971 |
| the cores' wait for the host, s | 3; 70; 35 | 13; 92; 56 |

## 640 processes

These are all the runs. Bold figures miss their file's limits, and **every run missed at least one.** `bench/crowded` judges the promises and not those limits, and said "holds" of all twelve.
In each, `wrongly_blamed` and `honest_lossy` were 0, no epoch was disputed, and all routers went on sealing. "Settled" is the most that one stream lost in the last 15 s.

| `harrowgate` | seed | bypassed, s | excluded, s | named, s | outage, s | lost, % | in queues | settled, % | control, % | packets/s |
|---|---|---|---|---|---|---|---|---|---|---|
| a01601c2 | 5201 | 0.50 | 0.92 | 2.6 | 0 | 5.2 | 2.1 | 0.8 | 0.43 | **18,638** |
| a01601c2 | 5202 | 0.59 | 0.58 | 2.5 | 0 | 5.5 | 2.7 | 0.5 | 0.40 | **18,609** |
| a01601c2 | 5203 | 0.43 | 0.58 | 2.1 | 1 | **8.8** | 2.3 | 13.3 | 0.42 | **17,847** |
| 40ed82e4 | 5201 | 0.50 | 1.35 | 3.6 | 1 | **9.7** | 2.3 | 4.7 | 0.46 | **17,565** |
| 40ed82e4 | 5202 | 0.78 | 1.57 | 4.6 | **2** | **12.5** | 2.7 | 13.5 | 0.48 | **16,882** |
| 40ed82e4 | 5203 | 0.49 | 1.67 | 3.1 | 1 | **11.2** | 2.3 | 3.9 | 0.48 | **17,264** |
| the limit | | 2 | 2 | 5 | 1 | 8 | at least 0.4 | | 0.5 | at least 19,000 |

| `site-lost` | seed | bypassed, s | excluded, s | named, s | outage, s | lost, % | in queues | settled, % | control, % | packets/s |
|---|---|---|---|---|---|---|---|---|---|---|
| a01601c2 | 5201 | 0.47 | 1.37 | 2.6 | 1 | 14.7 | 5.3 | 4.6 | 0.70 | **16,480** |
| a01601c2 | 5202 | 0.41 | 0.98 | 2.3 | **3** | 23.1 | 5.1 | 3.9 | 0.74 | **14,455** |
| a01601c2 | 5203 | 0.72 | 2.02 | 2.6 | 2 | 16.4 | 5.0 | **11.4** | 0.68 | **16,025** |
| 40ed82e4 | 5201 | 0.22 | 1.49 | 3.4 | **3** | 16.6 | 4.8 | **10.7** | 0.78 | **15,832** |
| 40ed82e4 | 5202 | 1.55 | 2.07 | 3.9 | **6** | 25.5 | 4.4 | **5.8** | 0.84 | **13,788** |
| 40ed82e4 | 5203 | 0.76 | 2.79 | 6.1 | **3** | 22.5 | 4.8 | **9.5** | 0.87 | **14,492** |
| the limit | | 3 | 3 | 10 | 2 | | | 5 | 1 | at least 18,000 |

The added loss is not in the queues of links, whose share hardly differs between the commits.

## Transit

Each figure is of 3 s, taken just after the two scenarios had ended. Rates are in Gbit/s. Both commits miss all three targets, and neither gave a verdict on a sound router.

| | round | bare relay | one core, 1,400 bytes | of the bare relay | IMIX | of the bare relay | three threads | times one |
|---|---|---|---|---|---|---|---|---|
| a01601c2 | 1 | 16.99 | 6.42 | **0.38** | 3.09 | **0.18** | 12.49 | **1.95** |
| a01601c2 | 2 | 18.98 | 6.34 | **0.33** | 2.49 | **0.13** | 11.80 | **1.86** |
| a01601c2 | 3 | 19.37 | 6.51 | **0.34** | 3.11 | **0.16** | 11.21 | **1.72** |
| 40ed82e4 | 1 | 17.91 | 6.54 | **0.37** | 3.32 | **0.19** | 13.00 | **1.99** |
| 40ed82e4 | 2 | 15.90 | 6.18 | **0.39** | 2.97 | **0.19** | 11.74 | **1.90** |
| 40ed82e4 | 3 | 18.25 | 6.73 | **0.37** | 3.04 | **0.17** | 12.72 | **1.89** |
| the target, at least | | | | 0.55 | | 0.35 | | 2.3 |

The two commits' ranges overlap in every column, so we claim no gain.
