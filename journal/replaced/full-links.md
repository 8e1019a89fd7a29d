# Ongoing flows on full links

## The problem

Two things were wrong. The fuzzer had stopped asking anything of a stream on a link that can fill, but that one packet
arrive; with its bar back at a half and steady streams, 8 of 600 runs failed. And a crash cost up to 737 ms where the
detours were full, against an aim of 500. Figures are from the simulator unless they say otherwise.

## The queue

A crash is noticed after about 300 ms. The rest was waiting: the queue admitted an ongoing flow before others, but
served it in order of arrival, behind up to 120 ms of displaced load at every hop. It is now a start-time fair queue
(df824ac), so a flow under its share waits 20 ms at most. Ongoing flows then overtake new ones, which in one tally would
look like gaps, so each kind has its own run.

The second cause was the route watch. When new flows lost packets, it moved a quarter of *all* flows, and so took
streams that lost nothing onto long routes. Each kind now has its own quarters, and only those that lose are moved.

| `bench/crash.py`, links sized to congest | slowest of 20 |
|---|---|
| simulator, before | 620 ms |
| with the fair queue | 480 ms |
| and quarters of their own (61203e5) | 395 ms |
| real processes, before | 737 ms |
| real processes at 61203e5, load average 41 on 32 cores | **447 ms**; median 312; no false link failure |
| real processes at 3999cca, load average 9 | **452 ms**; median 312; no false link failure |

Which frame to drop mattered more than we expected, as the fuzzer's thinnest links hold two or three packets. The share
of streams' packets delivered, over the same 401 congested runs whose background is mostly ongoing flows:

| | delivered |
|---|---|
| one of the line's first four, until there is room (df824ac) | 82.4% |
| the same, with half as much queue again | 81.1% |
| the same, counting frames at their mean size | 81.3% |
| the same, with 3 kB of credit for an origin that was idle | 81.6% |
| the same, sparing a frame if the rest would fit: small packets then paid for large ones | 79.7% |
| one frame for each arrival, one of the last two | 83.8% |
| **one for each arrival, by lot among those that came together** (69d5be2) | 82.5% |

The best figure lost because it is unfair: of three steady streams, the last in each batch got twice the others' share
(`last-in-the-batch-wins.yaml`). Only the first and the last were committed. Two rivals proved too few, and there are now four at least. Large packets still lose somewhat more than
small ones beside them.

## Spillways

They knew only certified capacity, opened only on detours, and never left a bad way. Now a way's room is what the
reports show it to deliver, since a fair queue gives an ingress its share however much more it sends. They open on any
route that loses a quarter, and once one way has proved enough, it gets everything.

Flows that lose nearly half may also try routers that the ingress merely suspects: in `shunned-the-only-roomy-way.yaml`
honest faults had left a stream with a fifth for good. At first that let an attacker that resets its links strike every
7 s. One chance in ten minutes was too few, as an honest fault could use it up (`a-fault-spent-the-second-chance.yaml`).
Waits of 8 s and four times as long each time let such an attacker harm for good wherever no detour fitted its victim: all 24
such runs of the matrix. So after a failed link there is one more chance, 8 s later; after lost packets there is none for ten minutes.
Suspects on a route that has had a verdict get no chance: that had turned bypasses of 1 s into ones of 5 to 15.

**Our wrong guesses.** Spillways that open on loss mend single runs but not the mean: 82.2% with them and without.
Worse, they could keep a mesh congested for good: every ingress spilled onto longer ways, which filled everyone else's
routes (`everyone-spills.yaml`, where streams then lost over half, and 7% before). Now a longer way that loses a tenth
gives up half of its share, unless it delivers more than the route for each link that it loads. That run still loses a
fifth to two fifths. Keeping on the route whatever fits nowhere (3999cca) starved streams whose route was the worst way.
A link's room was also taken to be what the whole way delivered, so a full first link hid every better way beyond it.
And we made the route watch prefer routes certified for the whole load, whereupon the victim in `excuses.yaml` never left
its dropper, whose route was the only one. Holding it to the first try only was not enough: a detour that had a bad start was given up for the dropper's route, and the bypass took 38 s (seed 106). Now each try falls back at once to a search without it. A spillway could also lead back to a dropper that the watch had left on
an earlier detour, 80 s later (seed 4); spillways now know what the watch left.

## What the checker asks

A stream is out if under half arrives, and also under two thirds of its fair share. `checks/fair_share` works that out
from the scenario: all traffic as a fluid on its shortest sound paths, links shared max-min fairly, and the stream on
the best path for it. So a half is owed where that share is three quarters, and a tenth where it is 15%.

The model was corrected twice after runs had failed, and each time it became more lenient. The stream no longer has its
best path to itself, as ongoing flows between the same routers have as good a claim. And traffic with no sound path,
such as an attacker's own, counts against every link. Before the second, 5 runs in 5,000 failed.

Of the runs with full links, none of 2,325 failed it at 61203e5 (seeds 30000 to 35999), 6 of 2,012 at 06dbf6e (50000 to
54999), and after mends none of 2,000 at f6e8f8d (70000 to 74999). Other samples showed a few more, which led to the last
two mends. At 3999cca **2 of 1,657 still fail** (90000 to 93999: seeds 91970 and 92580), and so do 5725 and 51199. In those that we
read, the mesh is deeply congested and a stream gets about a third where it is owed more. In `--no-attack` 40468 a stream whose
fair share is under a tenth gets nothing for 4 s. And in `excuses.yaml` one stream is now just under half for 3 s, which
is that scenario's limit.

## The 45% that GEANT loses without its hub

While the hub is out, about 58% of packets are lost. A linear program, free to split and starve flows as it likes,
still loses 45%: a few links of 10 to 19 Mbit/s are all that join the two halves. A fluid model shows what lies between:

| displaced traffic goes | GEANT | Sprint (`cascade.yaml`, no surge) |
|---|---|---|
| by cost, scattered, as now, before the watch moves anything | 61.3% | 20.1% |
| by fewest hops, scattered | 59.2% | 19.4% |
| by the inverse of capacity, scattered | 62.0% | 20.5% |
| as now, with ingresses dropping what would be dropped further on | 57.0% | 18.0% |

No choice of metric is worth more than two points. Dropping early is worth four, but lets any router that claims
congestion make an ingress discard its own customers' packets. We built neither.

## Sizing links for a stream

Queues lost 0.38% where 1% was asked and 1.9% where 5% was, if the scenario had a large stream. A link is as large both
ways, so one sized for a stream has room to spare on the way back, and the sizing had counted on loss there. Counting
each direction as tight as it is gives 0.69% and 4.0%, against 0.70% and 3.4% with no stream.
