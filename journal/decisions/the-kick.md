# What kept the mesh down after the kick

**The problem.** With [the cures](doing-less.md), links stopped failing after [the kick](../runs/harrowgate-0.4.0.md#the-kick), and yet seals returned only after 40 s, or never.

**The cause.** Routers advertised [backlogs of summaries](summary-backlogs.md). A summary that waits for a stalled neighbour looked like one that waits for a thin link.
Each wait is news when it begins, at each of its steps, and again when it is forgotten 30 s later. So 30 to 53 advertisements a second went on while hardly a link failed, and a storm takes 16.
Every router checks each, so routers stalled and more summaries waited. None of these claims could count, unless the far end said that the link was busy.

**The cure.** A sender books what it queues for a link as the receiver books what arrives, and claims no longer a wait than that explains.

**The result.** The storm ends within 15 s of the last pause, and does not return. **The issue's 10 s are still missed,** for the last router's seals, for exclusion, and for the rate.

All runs are of 640 processes on 32 cores of an EPYC of family 25, with no compiler profile. [The patch](the-kick.patch) has the switches, the trace, `bench/kick` and `bench/short`.

## In turn

One program, with the old rule as a switch, and no trace. The pauses end in second 35. Seals are counted in steps of 5 s.

| seed | rule | steal, s | nine in ten first sealed, s after | routers that sealed in seconds 50 to 60 | the last one's first seal, s after | not sealing at the end | checks a second in 55 to 65, thousand | slowest exclusion, s | lost, % |
|---|---|---|---|---|---|---|---|---|---|
| 70106 | old | 8 | never | 0 | never | 634 | 24 | never | 60 |
| 70106 | new | 37 | 10 to 15 | 611 | 42 | 0 | 3 | 19.6 | 49 |
| 70108 | old | 3 | 30 to 35 | 1 | 37 | 0 | 41 | 11.5 | 40 |
| 70108 | new | 2 | 0 to 5 | 613 | 29 | 3 | 4 | 19.5 | 38 |
| 70110 | old | 2 | 5 to 10 | 3 | 39 | 0 | 26 | 15.1 | 47 |
| 70110 | new | 2 | 5 to 10 | 633 | 30 | 4 | 3 | 17.5 | 42 |

In none was a correct router blamed, or anything sound excluded. Under the old rule two runs sealed a few epochs, and stopped again for 20 s when the backlogs were forgotten.
With the new one the 20 cores carry 5.7 to 8.8 million hops from second 50 on. **Exclusion is no sooner,** and was later in two pairs: the attacks fall within the pauses.

## With the trace

These last 70 s, on seed 70106. All routers wrote the trace to one file, which may itself have made them stall: a whole Harrowgate with it lost 22%, at 35 s of steal. So they show causes, and no times.

| | steal, s | advertisements a second in 45 to 70 | routers in a storm, in 60 to 65 | not sealing at the end | lost, % |
|---|---|---|---|---|---|
| 0d33c3a5 | 3 | 40 to 54, nearly all for backlogs | all | 635 | 56 |
| no backlog is ever claimed | 6 | 1 to 14 | 7 | 2 | 59 |
| the cure | 9 | 0 to 2 | 0 | 75 | 51 |
| and summaries asked for half as often amid stalls, 16 in a poll | 26 | 1 to 16 | 32 | 22 | 60 |

The last row gained nothing, and would have cost promise 2 time.

## A search that was thrown away

For each segment with an outage, its judge searched the whole map for a partition, and then dropped the outage for the shortage. It now asks first. That changes no behaviour, was not timed by itself, and is on both sides of the pairs.

## What is left

- **Any stall of 0.5 s costs a router its 20 s of open epochs.** On 20 cores up to six routers a second still have one, and that probably dates the last router's seals.
  A router whose sessions all outlived a short stall might keep them. That changes what promise 4 rests on, so it needs the model first.
- **Segments more than double in the pauses,** and their summaries come in a burst every 20 s. [The turns](cheap-attacks.md#what-lost) were taken out for a kick that did not end, so they deserve another trial.
- **The first long stalls fail 3,000 link ends,** and a record takes 2 to 11 s to reach the last router.
- `site-lost` was not run. We do not know whether its rising checks had this cause.

## The accused first

**[Its extra copies](cheap-attacks.md#the-accused-first-was-taken-back) were a bug.** A conviction dismissed the convicted router from the test, and spared the suspects that had been put off.
With no convicted router left in the test, nothing dismissed those later, and they got all their copies. [The mended patch](the-kick-accused-first.patch) dismisses all together.

| control share, %; the limit is 0.5 | `one-customer` | `long-flows` |
|---|---|---|
| all at once | 0.435 | 0.441, as measured before |
| the accused first | 0.547 | 0.540, likewise |
| mended | 0.470 | 0.454 |

The mended rule passes the C++ tests. **It is still out, as it showed no gain.** In `one-customer` it names 0.3 s later. These runs of 30 s had the trace, and a host that took much:

| seed | steal, s: all at once, accused first | the pair named, s | the alterer named, s |
|---|---|---|---|
| 79025 | 522, 106 | 3.02, 1.97 | 1.40, 1.75 |
| 44799 | 352, 258 | 3.03, 3.74 | 1.19, 1.95 |
| 13079 | 121, 58 | 3.75, 2.06 | 1.79, 1.50 |

They lost 19 to 32% of their packets. In five of them links failed, and the misrouter took over 3 s or was not named. A quiet host should decide it.

**Other control bytes.** Copies of customers' counts are 3.8 MB/s of Harrowgate's 12 in its first seconds, and as much a minute later: some 4% of all its control.
