# Harrowgate at 0.4.0

640 processes on 32 virtual cores of an AMD EPYC (family 25, model 1) that ran nothing else. *Steal* is the CPU that the host took during the whole command. These are all the runs that were made.

5ebefdb3 has the compiler profile of 27d69a15. Later commits were not timed. Among them bc3223bb stops testing the accused first, which [had named the pair sooner](../decisions/cheap-attacks.md).

## Whole runs

Each was `tally lab run examples/scenarios/harrowgate.yaml --seed SEED`, as `bench/crowded` plays it, judged by `scripts/check-run` of 5ebefdb3. The seeds were drawn beforehand, and the rows are in the order of the runs.
bb59a2c is the first version, 6ca0de75 is 0.3.0, and 10f40123 comes before the boundary and the store's journal. *At rest* is seconds 4 to 14. Bold figures miss the scenario's limits.

| seed | commit | steal, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | outside the queues | control, % | packets/s | ns a packet and hop, at rest | in the whole run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 79025 | 10f40123 | 5 | 0.37 | 0.87 | 2.64 | 1 | 5.0 | 2.5 | **0.506** | **18,801** | 1,974 | 2,318 |
| 79025 | 5ebefdb3 | 124 | 0.72 | 1.16 | 2.09 | **2** | 7.4 | 4.6 | **0.533** | **18,106** | 1,765 | 2,286 |
| 79025 | bb59a2c | 27 | 1.35 | 1.26 | 4.13 | 0 | 7.6 | 2.0 | 0.317 | **18,550** | 2,399 | 2,565 |
| 79025 | 6ca0de75 | 2 | 0.76 | 1.01 | 2.19 | 1 | 5.8 | 3.3 | 0.452 | **18,688** | 2,260 | 2,422 |
| 44799 | 10f40123 | 11 | 0.45 | 1.16 | 3.13 | 1 | 5.6 | 3.3 | **0.512** | **18,566** | 1,899 | 2,359 |
| 44799 | 5ebefdb3 | 4 | 0.48 | 0.73 | 1.42 | 1 | 2.3 | 0.4 | 0.469 | 19,475 | 1,737 | 2,105 |
| 44799 | bb59a2c | 6 | 0.99 | 1.21 | 3.56 | 1 | 7.1 | 1.5 | 0.323 | **18,600** | 2,167 | 2,538 |
| 44799 | 6ca0de75 | 3 | 1.03 | 1.07 | 2.37 | **2** | **11.1** | 8.4 | **0.511** | **17,194** | 2,567 | 2,735 |
| 13079 | 10f40123 | 2 | 0.38 | 0.82 | 2.28 | 1 | 6.3 | 4.2 | 0.480 | **18,315** | 1,877 | 2,469 |
| 13079 | 5ebefdb3 | 20 | 0.20 | 0.72 | 2.36 | 1 | 4.8 | 2.8 | 0.464 | **18,776** | 2,154 | 2,330 |
| 13079 | bb59a2c | 67 | 1.46 | **3.50** | 4.45 | **2** | **10.6** | 4.2 | 0.344 | **17,782** | 2,348 | 2,567 |
| 13079 | 6ca0de75 | 255 | 0.71 | 1.40 | 3.06 | **3** | **29.6** | 27.9 | 0.486 | **13,277** | 2,826 | 3,125 |

In all twelve no correct router was blamed, nothing sound was `lossy` or `unstable`, no epoch was disputed, and all routers sealed. Only 5ebefdb3 on 44799 met every limit.

| | must | 5ebefdb3, by seed | is it met? |
|---|---|---|---|
| bypassed, against bb59a2c | no later | 0.53, 0.48, 0.14 | yes |
| excluded, against bb59a2c | half | 0.92, 0.61, 0.21 | **in one pair,** where bb59a2c was slow |
| named, against bb59a2c | half | 0.51, 0.40, 0.53 | **in one pair** |
| lost outside the queues | 1% | 4.6, 0.4, 2.8 | **in one run** |
| packets/s a router | 19,000 | 18,106, 19,475, 18,776 | **in one run** |
| CPU for a packet and hop at rest, against 6ca0de75 | 0.75 | 0.78, 0.68, 0.76 | **in one pair** |

**Against 10f40123** no figure is worse in all three pairs. Bypass is later in two, one of them by 0.03 s, and by the median: 0.48 s against 0.38.

- On 79025 it is worse in bypass, exclusion, outage, loss, control and rate. The host took 124 s from it and 5 from the other, and two victims' ingresses logged stalls. Its slowest attack was the alterer's; the other three were bypassed within 0.33 s.
- On 13079 it named 0.08 s later, and a hop at rest took 15% more, with as few signature checks. In seconds 30 to 45 a hop took 15% less. We did not find why.

## Outages

The outage of 4 s did not return in Harrowgate. The seconds in which a stream got under half were of two kinds.

- **The ingress lags or stalls,** and sheds or fails to take its customers' packets. The victim of 5ebefdb3's outage of 2 s had such an ingress. This strikes streams that are not under attack at the time too, and in all four versions.
- **The victim looks for a way.** On 44799 the misrouter's victim got 48, 52 and 53% in seconds 25 to 27. Its ingress did not lag, dropped about 1,000 packets a second in its queues, and logged 100 moves for loss in 8 s.
  That is just where [an earlier outage of 4 s](harrowgate-with-cures.md) lay, so a few points more of loss probably make one. See [victim-in-a-cascade](../bugs/open/victim-in-a-cascade.md).

## Three sites lost

One run of `site-lost` at 5ebefdb3, on seed 79025, **missed every limit but naming's.** The host took 681 s, so it compares with nothing. There was no time for 10f40123.
It bypassed in 3.7 s, and excluded and named in 5.8. A stream got under half for 13 s, 50% of all packets were lost, control was 1.8%, and a router carried 8,392 packets/s. Signature checks rose to the end, to 49,000 a second, as in [a collapse](../decisions/collapse.md).
No correct router was blamed, nothing sound was excluded, and `check-run` found no epoch in dispute. **One router did not seal, and the lab's check "epochs agree" failed.** That check covers sealing, but its text was not kept.

## The kick

`bench/stalls.py --seed 70106 --paused 0.1 --longest 6 --together 20 --end 35 --cores 20 --cores-after 20 --duration 80`, at b68acf36 with no compiler profile, with and without [the summaries' turns](../decisions/cheap-attacks.md#what-lost).

| turns | steal, s | not sealing at the end | nine in ten had sealed, s after the pauses | slowest exclusion, s | lost, % | sound, but `lossy`, `unstable` |
|---|---|---|---|---|---|---|
| with | 15 | 623 | never | 27.7 | 56 | 0, 0 |
| without | 8 | 2 | 42 | 57.9 | 49 | 0, 0 |
| with | 171 | 628 | never | never | 59 | 0, 0 |
| without | 5 | 633 | never | 28.3 | 60 | **3, 4** |
| with | 3 | 619 | never | 18.3 | 54 | 0, 0 |
| without | 1 | 1 | 39 | 26.9 | 46 | 0, 0 |

No correct router was blamed. **Neither recovers in the 10 s that we want.** The turns were taken out, but a run ends 45 s after the pauses, so they may only put the seals off by some seconds.

## Questions to a lab of 640

`tally lab up examples/scenarios/harrowgate.yaml --pps 10000` at 5ebefdb3, left for 20 s. The host took 366 s in the 130 s of the whole trial.

| | s |
|---|---|
| `tally trace`, with and without `--ingress` | 0.94 each |
| `tally whatif`, which ranks the routers | 47 |
| `tally whatif --convict` of the first of them | 17 |
