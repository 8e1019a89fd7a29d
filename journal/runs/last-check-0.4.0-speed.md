# The last check of 0.4.0: speed

A tester who wrote none of it timed 3bd4ff5f, with a fresh compiler profile, in turn with bb59a2c (the first version), 6ca0de75 (0.3.0) and 0d33c3a5 (before the control thread).
643b46ff, which is timed in two places, adds a rule for drains and the mend of [three threads](#three-threads).

- Harrowgate loses under 1% outside the queues, and carries over 19,000 packets/s, on all three seeds. **On two of them a stream is out for 2 and 3 s,** against a limit of 1, which 0d33c3a5 met on all three.
- **The targets for exclusion and for the CPU of a hop are missed,** on one seed and on two.
- **`site-lost` misses two limits in each of two runs.**
- The control thread cost three threads on three cores 28% of their rate. That is mended.
- No run of any commit blamed a correct router, excluded anything sound, or disputed an epoch.

There were four sittings, A to D, each on a fresh machine of 32 virtual cores of an AMD EPYC (family 25, model 1, no AVX-512) that ran nothing else. Compare only within one.
Each version had its own profile, if it has one, except in A. The seeds were drawn beforehand. These are all the runs. *Steal* is the CPU that the host took during the command.

## Harrowgate

Each run was `tally lab run examples/scenarios/harrowgate.yaml --seed SEED`, as 640 processes, judged by `scripts/check-run` of 3bd4ff5f. The rows are in the order of the runs, all in sitting C.
*At rest* is seconds 4 to 14. Bold figures miss the scenario's limits. All routers sealed in every run.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop, at rest | in the whole run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 59373 | 3bd4ff5f | 8 | 0.19 | 0.46 | 2.07 | **2** | 2.6 | 0.7 | 0.447 | 19,430 | 1,848 | 2,132 |
| 59373 | 0d33c3a5 | 3 | 0.40 | 0.43 | 1.55 | 1 | 2.2 | 0.3 | 0.439 | 19,553 | 1,834 | 2,130 |
| 59373 | 6ca0de75 | 11 | 1.66 | 1.90 | 3.54 | **3** | **8.3** | 6.0 | **0.518** | **17,853** | 2,290 | 2,608 |
| 59373 | bb59a2c | 7 | 0.96 | **2.54** | 4.28 | 0 | 5.2 | 0.9 | 0.318 | 19,133 | 2,273 | 2,493 |
| 38222 | 6ca0de75 | 4 | 0.45 | 1.11 | 2.24 | 1 | 6.1 | 4.1 | 0.443 | **18,351** | 2,223 | 2,530 |
| 38222 | bb59a2c | 2 | 0.85 | 1.14 | 3.73 | 0 | 3.9 | 0.7 | 0.286 | 19,451 | 2,205 | 2,410 |
| 38222 | 3bd4ff5f | 0 | 0.62 | 1.09 | 1.69 | **3** | 1.7 | 0.2 | 0.418 | 19,613 | 1,589 | 2,037 |
| 38222 | 0d33c3a5 | 17 | 0.49 | 0.63 | 1.62 | 1 | 2.8 | 1.2 | 0.417 | 19,304 | 1,856 | 2,187 |
| 77910 | bb59a2c | 2 | 1.19 | 1.31 | 4.02 | 1 | 6.6 | 0.8 | 0.322 | 19,092 | 2,245 | 2,501 |
| 77910 | 3bd4ff5f | 1 | 0.32 | 0.65 | 1.24 | 1 | 3.5 | 0.5 | 0.474 | 19,384 | 1,816 | 2,154 |
| 77910 | 6ca0de75 | 1 | 0.42 | 0.86 | 2.77 | **2** | 7.5 | 4.3 | 0.487 | **18,203** | 2,255 | 2,572 |
| 77910 | 0d33c3a5 | 3 | 0.45 | 0.53 | 1.72 | 1 | 3.7 | 0.7 | 0.470 | 19,299 | 1,923 | 2,243 |

Every limit was met by 3bd4ff5f on one seed, by 0d33c3a5 on three, by 6ca0de75 on none, and by bb59a2c on two.

| | must | 3bd4ff5f, by seed | is it met? |
|---|---|---|---|
| bypassed, against bb59a2c | no later | 0.19, 0.73, 0.27 | yes |
| excluded, against bb59a2c | half | 0.18, **0.96**, 0.49 | **in two pairs** |
| named, against bb59a2c | half | 0.48, 0.45, 0.31 | yes |
| lost outside the queues | 1% | 0.7, 0.2, 0.5 | yes |
| packets/s a router | 19,000 | 19,430, 19,613, 19,384 | yes |
| CPU for a packet and hop at rest, against 6ca0de75 | 0.75 | **0.81**, 0.71, **0.81** | **in one pair** |

The host was quieter than in [the earlier runs](harrowgate-0.4.0.md), and the older commits did better too. So the better figures are not all a gain.

**Against 0d33c3a5** a hop costs no more, but exclusion is later in all three pairs, by 0.03 to 0.46 s, and the outage is longer in two. Three pairs cannot tell whether that is chance.
The outage of 3 s came with no steal and almost no loss outside the queues, so it is probably [a victim that looks for a way](../bugs/open/victim-in-a-cascade.md). Its records were not kept, and it was not traced.

Sitting A came before the last changes, and had no compiler profile. There was no time for the second run of 89b03082.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns at rest | in the whole run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 13010 | 89b03082 | 25 | 0.44 | 0.98 | 2.86 | **2** | 6.6 | 3.6 | 0.486 | **18,372** | 2,106 | 2,425 |
| 13010 | 0d33c3a5 | 21 | 1.42 | 1.38 | 1.95 | **2** | 7.1 | 3.8 | 0.480 | **18,249** | 2,071 | 2,468 |
| 58862 | 0d33c3a5 | 1 | 0.54 | 0.76 | 2.31 | 1 | 2.6 | 0.8 | 0.473 | 19,396 | 2,090 | 2,283 |

## Three sites lost

The same with `site-lost.yaml`, less its limits for bb59a2c's lab. There was time for one round, of the three that we wanted. "Settled" is the most that one stream lost in the last 15 s.

| sitting | seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | in queues | settled, % | control, % | packets/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| C | 72231 | 3bd4ff5f | 7 | 0.32 | 0.83 | 1.80 | **3** | 10.0 | 3.3 | 2.9 | 0.76 | **17,310** |
| D | 55142 | 643b46ff | 5 | 0.27 | 1.35 | 2.27 | 2 | 10.4 | 3.8 | **6.9** | 0.73 | **17,373** |
| D | 55142 | 6ca0de75 | 58 | 0.46 | 1.55 | 3.65 | **3** | 23.2 | 3.6 | **8.5** | 0.74 | **14,247** |
| D | 55142 | bb59a2c | 11 | **4.51** | **9.18** | **12.04** | **3** | 15.4 | 7.6 | 1.0 | 0.74 | **16,570** |
| | | the limit | | 3 | 3 | 10 | 2 | | | 5 | 1 | at least 18,000 |

None of the lab's own checks failed, except that of these limits. `scripts/check-run` found one router of 6ca0de75 not sealing, and one attack that never struck under bb59a2c.
Under 3bd4ff5f a hop took 1,970 ns at rest, and 3,300 in seconds 45 to 60, when the sites return and the routers check 26,000 signatures a second.

## One router

`bench/line_rate.py --parts transit --rounds 1` and `bench/tcp.py --systems tallyd --links fast --rounds 1 --seconds 4`, each commit with its own scripts, in three rounds whose order changed.
Of these bb59a2c can run only transit on one core. Rates are in Gbit/s, by round. In sitting B the host took nothing. No sound router got a verdict.

| sitting | commit | bare relay | one core, 1,400 bytes | IMIX | three threads on three cores | one TCP flow, default settings |
|---|---|---|---|---|---|---|
| B | 3bd4ff5f | 17.3, 19.9, 21.2 | 8.11, 9.48, 9.73 | 4.16, 4.16, 4.15 | **10.1, 11.6, 11.9** | 5.83, 6.18, 6.98 |
| B | 0d33c3a5 | 16.2, 19.1, 13.9 | 8.59, 9.12, 8.67 | 4.01, 3.93, 3.82 | 17.1, 16.0, 15.5 | 6.94, 4.85, 5.83 |
| B | 6ca0de75 | 19.8, 19.5, 17.4 | 5.53, 6.41, 6.37 | 3.30, 3.02, 2.91 | 12.3, 11.6, 13.6 | 5.74, 5.82, 5.60 |
| B | bb59a2c | | 1.77, 1.68, 1.73 | | | |
| A | 89b03082 | 19.3, 18.8, 18.6 | 8.87, 7.84, 8.61 | 3.90, 3.68, 4.24 | **9.0, 9.6, 9.6** | |
| A | 0d33c3a5 | 17.8, 13.5, 16.6 | 8.41, 7.05, 8.66 | 3.96, 2.72, 3.69 | 16.2, 11.1, 16.0 | |

In A the host took 14 s in the second round of 0d33c3a5, and our script lost the figures of TCP.

| 3bd4ff5f against 6ca0de75 | must | by round | is it met? |
|---|---|---|---|
| transit on one core, 1,400 bytes | 1.3 | 1.47, 1.48, 1.53 | yes |
| IMIX | 1.3 | **1.26**, 1.38, 1.43 | by the median |
| one flow | 1 | 1.01, 1.06, 1.25 | yes |

The targets for several workers and wide links were not measured, as those [are not merged](../decisions/unmerged.md). Nor was a packet's wait behind control work.

A full router that drops or alters 0.1% of one customer's packets was convicted in 0.02 to 0.03 s, in all six trials of B and all six of A (`--parts attacks`).
**That does not test the control thread:** the rig wraps its attacker and its ends, and a wrapped router has none. [The outside check](last-check-0.4.0-outside.md) has attackers among routers that do, at far lower rates.

## Three threads

The rig keeps the router to as many cores as it has threads. At 3bd4ff5f the control thread then shared a core with one of the three, which wait for each other, and only 2.3 to 2.6 cores were busy.
To show that, we changed `pin` in `bench/native/relay/main.cc` to give it a fourth. 81b9f1fc then gave the control plane a thread only where a core is spare.

Each figure is of 2 s of `bench_relay router --sizes 1400 --pairs 3 --datagram-bytes 1572 --threads 3 --window-bytes 1048576`, in Gbit/s. Our script lost the rates of such runs in B.

| sitting | commit | on three cores | on four |
|---|---|---|---|
| C | 3bd4ff5f | **11.9, 11.3, 8.6** | 16.0, 19.5, 15.9 |
| D | 643b46ff | 17.2, 13.6, 15.8 | 15.7, 15.1, 14.7 |
| D | 0d33c3a5 | 14.6, 17.3, 16.3 | 16.1, 16.5, 18.3 |

On three cores the ranges now overlap. **On four, with the control thread, 643b46ff was slower in all three rounds,** by 9% at the median.
