# Why streams starve on thin links

## The problem

[Ten scenarios](ranks.md#options) on seeds 1 to 24 failed 81 runs of 240, as a stream got under two thirds of [its fair share](../replaced/full-links.md#what-the-checker-asks) for 6 s. The target is 24.
Some ten rules for claims, ranks and queues [had each been tried alone](../bugs/open/starving-streams.md), and none that could be kept had gained more than chance.

We printed every packet and datagram of some 25 failing runs, and summed the 6 s before each failure at the links that dropped the stream. There were four causes.

| cause | example, in kbit/s |
|---|---|
| **Packets got as little as 40% of the link.** The check allows 12 kbit/s for all else. A full link sent 20 datagrams a second, each with 105 bytes of headers, and each report began one | `seed-7010566`, seed 3: of 62, packets had 25, the control stream 17, headers 14 and reports 4 |
| **A victim lost more for having been rescued.** An ingress's two lines of victims got equal parts, however much each was offered | `seed-618561174`, seed 5: the claimed got 5 of 9 through, and the rescued 5 of 27 |
| **Copies took the link.** Each ingress may use 30%, which counted no headers: that is 47% with packets of 64 bytes | the same run: 53 of the 76 that one link carried |
| **All traffic keeps off a correct router,** which is a suspect and lies inside a `lossy` segment. The check counts on its links | `seed-7007639`: all ten traced runs overfill the only other way |

## What was chosen

A link is *thin* if 80 ms of it are under 3,000 bytes, that is under 300 kbit/s. Wider links behave as before, and a frame that does not wait costs no more.

1. While packets wait, a datagram leaves with the receipt that is due, on credit. Reports and markers wait for it, for up to 100 ms. Headers fall from about 17 kbit/s to 10.
2. The queue holds 3,000 bytes, but at most 160 ms, which an ingress already allows a busy link. A datagram is filled on half of that.
3. An ingress's claimed weigh less while its rescued offer more than they do, down to the weight of ordinary packets.
4. Copies that cross a thin link count their headers.

| runs that fail | before | after |
|---|---|---|
| the ten scenarios, seeds 1 to 24 | 81 of 240 | 38 |
| seeds 25 to 48, which no trial had used | 84 of 240 | 34 |
| all packets lost in those | 29.8% | 26.6% |
| `expected-failures.txt`, 840 runs, by "traffic keeps flowing" | 132 | 65 |
| the 13 [random scenarios that starved](random-simulation.md), which any redraw flatters | 11 | 7 |

**The target is missed.** `seed-7007639` makes 35 of the 72 failures that are left.

## Each change by itself

Seeds 1 to 12, with the switches of [thin-queues-variants.patch](thin-queues-variants.patch), against 8def1ead. It also has the traces and the oracles.
A difference of under 10 failures may be chance, which had hidden the small gains. So we also counted the seconds in which a stream got less than it is owed.

| | fail, of 120 | such seconds in a run | |
|---|---|---|---|
| before | 44 | 30.2 | |
| 1 (`RIDE`) | 28 | 23.2 | |
| a queue of 200 ms (`DEPTH`) | 40 | 32.3 | **a wrong guess:** we took short queues to be the cause |
| that, and datagrams of 100 ms (`FILL`) | 36 | 29.8 | |
| 3 (`RMAX`) | 33 | 26.7 | |
| 4 (`COPYHDR`) | 43 | 30.4 | Nothing alone. Beside the others it took 37 of 240 to 30, and in the final code 42 to 38 |
| no victims' lines at all (`ONE`) | 28 | 27.4 | protects no one |
| no claims for being singled out (`NOCLAIM=1`) | 37 | 23.9 | `needle` needs them |
| no claims for being a route's largest customer (`NOCLAIM=2`) | 43 | 28.7 | |
| no doubts and no shunning | 39 | 28.7 | |
| 1,000 bytes of credit for an idle ingress (`MEM`) | 40 | 31.8 | |
| no copies | 35 | 25.5 | |
| no moves for congestion | 62 | 53.4 | |
| A: 1 and 2, with datagrams of 100 ms | 27 | 23.9 | |
| A, and tiny buckets move later (`TINY`) | 29 | 20.8 | more is lost in all |
| A, and a longer way must lose far less (`TRUNK`) | 27 | 22.4 | |
| A, and [rests](coming-to-rest.md) in small meshes | 25 | 22.5 | |
| A and 4 | 25 | 21.6 | |
| that, with one line for all victims (`MERGE`) | 16 | 17.2 | a claimed surge could crowd out its ingress's rescued |
| that, but the claimed are ordinary while rescued packets wait (`PFOUR`) | 23 | 20.8 | |
| **A, 3 and 4** | 19 | 17.8 | |

Two first forms of 1 were wrong. To fill a report's datagram before asking whether it may wait gave 52 of 240, and not 41.
And a burst's first datagram of 80 ms made the far end vouch for the overflow 40 ms later, as one datagram shows no rate. That one stays at 40 ms.

## The roofline

The *ideal link* gives packets just the capacity that the check assumes, carries all else for nothing, and has one line for each ingress.
*Ideal steering* puts each stream on the path that the check found best in each second of an earlier run, and moves nothing else for congestion.

| | fail | of those, `seed-7007639` |
|---|---|---|
| headers and control for nothing, with the old queue | 15 of 120 | 7 |
| the ideal link | 28 of 240 | 19 |
| that, with no copies, and a return to `lossy` suspects from a loss of 40% | 8 of 120 | 5 |
| ideal steering on real links | 49 of 120 | 6 |
| ideal steering on ideal links | 6 of 120 | 5 |

So no queue alone is likely to reach 24. The rest needs an ingress to know that the router beside the attacker is correct, or [to go back to an excluded dropper](../bugs/fixed/back-to-the-excluded.md) sooner.
Ideal steering is ideal only for the check: on ideal links its streams deliver 48%, and ours 61%.

## What it costs

All on thin links only. Nothing was measured on real processes, or with TCP.

- A full one delays packets by up to 160 ms in place of 80, and reports and silence notices by up to 100 ms.
- Beside a rescued surge of its own ingress, a claimed victim gets a fifth of what the two get, where it got half.
- Where repairs are paced, as on circuits, they may overdraw by the whole queue, since the link may never be out of debt.
- Small copies go up to a third slower, so a suspect behind such a link can be named later. We did not measure that.

## Edited tests

| test | before | now |
|---|---|---|
| `AnIngressThatUsesEverySegmentThroughAVeryThinLink` | expected to fail by [starved-summaries](../bugs/fixed/starved-summaries.md) | must hold. A new case with 1,024 segments in place of 576 is expected to fail |
| `AKnownBug.ShowsOnSomeSeed`, for [home-through-the-unstable](../bugs/open/home-through-the-unstable.md) | tried seed 176 first | tries 338, the only one of the first 350 that shows it |

**A second reader** found the first stricter, with the same workload and seed. The second only names a run that shows an open bug, and lets no failure pass.

With changes 1 to 3, `seed-7013053` failed on its own seed. It failed on 3 of 49 others, and on 2 before them. In three traced runs copies were about a third of what the full link carried, and so change 4 was added.
It then held, and a variant went from 1 failure in 42 to none. That is too few to show that the own seed holds by more than a new draw.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Queues":**

There, if an ingress's victims of an attack send more than its victims of congestion, those two sub-queues are weighted by what they send, so that the former do not lose more. Neither weighs less than ordinary packets.
