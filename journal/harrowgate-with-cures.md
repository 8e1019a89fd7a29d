# Harrowgate with the cures of 0.4.0

Whole runs as 640 processes, at c7c2b611 with a fresh compiler profile, in turn with earlier commits. The machine had 32 virtual cores of an AMD EPYC (family 25, model 1), and ran nothing else.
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
