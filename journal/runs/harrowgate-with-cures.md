# Harrowgate with the cures of 0.4.0

Whole runs as 640 processes, at c7c2b611 with a fresh compiler profile, or just after it, in turn with earlier commits. The machine had 32 virtual cores of an AMD EPYC (family 25, model 1), and ran nothing else.
Each was `tally lab run examples/scenarios/harrowgate.yaml --seed SEED`, judged by a copy of `scripts/check-run` that dates a seal by when it was made, and not 17 s earlier. The seeds were chosen beforehand, and these are all the runs that were made.

*Steal* is the CPU that the host took during the whole command. *At rest* is seconds 4 to 14. Bold figures miss the scenario's limits.

## In turn with dcf500b4, before the work on speed

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop | at rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 73101 | dcf500b4 | 64 | 1.15 | 1.25 | 2.30 | 1 | **16.7** | 14.1 | **0.527** | **16,087** | 2,815 | 2,308 |
| 73101 | c7c2b611 | 11 | 0.63 | 1.52 | 2.46 | **4** | 6.3 | 3.6 | 0.491 | **18,514** | 2,404 | 1,943 |
| 73102 | dcf500b4 | 49 | 0.61 | 1.25 | 4.09 | **2** | **13.2** | 11.3 | 0.480 | **16,612** | 2,744 | 2,513 |
| 73102 | c7c2b611 | 17 | 0.66 | 1.62 | 2.51 | **2** | 5.9 | 3.0 | 0.4997 | **18,554** | 2,414 | 2,017 |
| 73103 | dcf500b4 | 5 | 0.30 | 1.31 | 3.38 | 1 | **9.7** | 7.3 | 0.496 | **17,549** | 2,682 | 2,467 |
| 73103 | c7c2b611 | 5 | 0.35 | 0.93 | 2.52 | 1 | 3.0 | 1.2 | 0.443 | 19,147 | 2,295 | 1,900 |

In none of them was a correct router blamed, anything sound excluded or an epoch disputed, and all routers sealed.

Loss, rate and the cost of a hop are better in every pair. The host took more from dcf500b4 in two pairs, so the third is the fairest. That build also had a stale compiler profile.
**Exclusion and bypass are no sooner:** each was later in two pairs. The two slow exclusions were of the misrouter, and the other attacks took 0.48 to 1.36 s.
The outage of 4 s was of the misrouter's victim, in seconds 25 to 28. Its records were not kept, so we do not know its cause.

## In turn with bb59a2c, the first version

It played the scenario without its `expect`, some of whose limits it does not know, and was judged with it.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop | at rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 73101 | bb59a2c | 51 | 1.66 | **2.24** | **5.43** | 0 | **10.9** | 4.7 | 0.330 | **17,549** | 2,720 | 2,546 |
| 73101 | c7c2b611 | 63 | 0.33 | 0.77 | 2.97 | 1 | **8.6** | 5.7 | **0.515** | **17,919** | 2,502 | 2,193 |
| 73102 | bb59a2c | 4 | 0.92 | 1.33 | 3.29 | 1 | 4.5 | 1.0 | 0.306 | 19,231 | 2,450 | 2,260 |
| 73102 | c7c2b611 | 107 | 0.31 | 0.61 | 2.64 | 1 | **9.4** | 7.7 | 0.497 | **17,631** | 2,426 | 1,931 |
| 73103 | bb59a2c | 28 | 1.99 | **4.19** | 4.19 | 1 | 6.2 | 2.1 | 0.305 | **18,673** | 2,532 | 2,324 |
| 73103 | c7c2b611 | 96 | 0.47 | 1.03 | 1.81 | 1 | **11.6** | 9.8 | 0.483 | **17,101** | 2,589 | 2,030 |

No promise broke here either. **Bypass and exclusion take under half of the first version's time in every pair. Naming does in one:** it takes 0.55, 0.80 and 0.43 of it.

**More is lost outside the queues than by the first version, in every pair,** and control takes 1.6 times the share. The worst stream lost 4.0 to 5.1% in the last 15 s, against 0.2 to 2.5%.
The host took more from c7c2b611 in every pair, and over its six runs that loss rises with the steal. But the quietest run of each commit lost 1.2% against 1.0%, and forwarded as much. So on the whole run it carries no more than the first version.

## In turn with 6ca0de75, the last release

The new side is b9e774cb here. It has later fixes in the core, also to shedding, and the compiler profile of c7c2b611.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop | at rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 73101 | 6ca0de75 | 2 | 0.59 | 1.19 | 2.57 | **2** | **10.6** | 8.0 | 0.488 | **17,481** | 2,700 | 2,243 |
| 73101 | b9e774cb | 188 | **2.48** | **4.69** | **6.67** | **5** | **22.2** | 19.7 | **0.578** | **14,771** | 2,908 | 2,311 |
| 73102 | 6ca0de75 | 28 | 1.15 | 1.81 | **5.25** | **2** | **15.3** | 13.4 | 0.499 | **16,178** | 2,887 | 2,504 |
| 73102 | b9e774cb | 23 | 0.51 | 0.97 | 3.03 | 1 | 7.9 | 6.1 | 0.488 | **17,891** | 2,544 | 2,101 |
| 73103 | 6ca0de75 | 5 | 1.10 | **2.02** | 2.87 | 1 | **8.4** | 6.3 | 0.446 | **17,807** | 2,632 | 2,194 |
| 73103 | b9e774cb | 98 | 0.40 | 1.37 | 2.59 | 1 | 6.9 | 5.1 | 0.476 | **18,065** | 2,408 | 1,956 |

**The first run of b9e774cb is the worst of all.** The host took 4.2 cores from it at rest, and 3.4 in the attacks. It did not collapse, but its worst stream still lost 13% in the last 15 s.

`site-lost` ran once on each side. Its limits are 3, 3 and 10 s, 2 s of outage, 1% of control and 18,000 packets/s.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop | at rest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 73101 | 6ca0de75 | 13 | 0.34 | 2.45 | 3.58 | **3** | 19.9 | 15.0 | 0.767 | **15,058** | 3,096 | 2,328 |
| 73101 | b9e774cb | 112 | 0.91 | 2.10 | 4.48 | **4** | 21.4 | 16.1 | 0.924 | **14,810** | 2,952 | 2,091 |

It shows no gain, though the host took 2 cores from b9e774cb until the attacks were over. No promise broke in these eight runs.

## Against the targets

Harrowgate ran nine times with the cures. The ninth is the one with 188 s of steal.

| | must | aim | eight runs | the ninth | is the must met? |
|---|---|---|---|---|---|
| bypassed, s | no later than before | 0.3 | 0.31 to 0.66 | 2.48 | in three pairs of three with bb59a2c, and two with 6ca0de75 |
| excluded, s | half of bb59a2c's | 0.35 | 0.61 to 1.62 | 4.69 | in all three pairs: 0.34, 0.46 and 0.25 of it |
| named, s | half of bb59a2c's | 1.3 | 1.81 to 3.03 | 6.67 | **in one pair** |
| lost outside the queues | 1% | 0 | 1.2 to 9.8% | 19.7% | **in no run** |
| packets/s a router | 19,000 | 19,500 | 17,101 to 19,147 | 14,771 | **in one run** |
| CPU for a packet and hop at rest, against 6ca0de75 | 0.75 | 0.55 | 0.84 and 0.89 | 1.03 | **in no pair** |

The halved exclusion is not safe: those pairs had the two quickest runs, and two slow ones of bb59a2c. The median of all nine is 1.03 s, and half of the 1.3 to 1.8 s that bb59a2c took on another day would be less.
Against dcf500b4, a hop at rest takes 0.84, 0.80 and 0.77.

## What is left

- **The saving at rest does not last.** After the attacks a hop takes 2,350 to 2,800 ns, against 1,900 to 2,300 before them, and the mesh uses 28 to 30 cores to the end. The first version goes from 2,260 to only 2,430 in its quietest run. We did not profile this.
- **Outages come with a starved ingress.** In most of the seconds that we looked at, the victim's ingress forwarded far less than at rest, down to a twentieth. In a few it forwarded as much, and its queues dropped packets.
- **The steal is uneven.** It was higher on the new side in six of the last seven pairs, and in none of the first three. A machine that idles more may be charged more of it, but we did not test that.
