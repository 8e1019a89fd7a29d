# Probes make no segments

## The problem

After the attacks a simulated Harrowgate router held about 1,100 segments, and [over half had only ever carried a probe](coming-to-rest.md).
Each cost its two ends an account, often a key agreement, and a signed exchange, to confirm one empty packet.

## The options

| | |
|---|---|
| Markers are never counted, as in the first version | Anyone could then fill a distant link with markers in another's name, and no summary would show it. That is why [they are counted](slewed-sessions.md) |
| A probe is a frame of its own, like a report, with a budget on each link | A new message. And a neighbour that uses up the budget keeps probes off links that do not hold it |
| The first marker of a run is not counted | The same hole as the first: a forger numbers all its markers 0 |
| **Both ends keep up to four markers, and count them only if the segment comes to exist** | Chosen. No format or rule between routers changes, and each end decides alone |

Only the last was built. A segment comes to exist by a customer's packet, by a fifth marker, or by its other end's opening. The markers that wait are then counted in their own intervals, so a summary is what it would have been.
They are kept for ten minutes, as long as any account compares their intervals. Test copies have a payload, and are counted like the packets that they imitate.

**What an attacker gains.** It can forge or drop four markers on an otherwise unused segment in ten minutes, unseen by summaries. A verdict for loss needed ten packets before too, and the egress still traces a forged marker.

## What it gained

Simulated, one run each. The first two rows have other changes in between, among them [whole flows](whole-flows.md).

| | segments a router at the end | control | lost, % |
|---|---|---|---|
| `harrowgate`, seed 8 | 632; before, 1,107 | 0.58%; before, 0.64%. The limit is 0.5% | 6.7; before, 6.7 |
| `site-lost`, seed 14 | 779; before, 1,305 | 0.70% | 6.2; before, 6.2 |
| six sites at 4,000 packets/s, by this change alone | 214; before, 236 | 12% fewer signatures | 3.4; before, 2.1, as the run took another course |

Segments on which markers wait are not in these counts. Each takes about 150 bytes for ten minutes. Beyond 4,096 of them, markers make segments as before.

**A mistake.** They were first forgotten after 35 s, when a summary ceases to be evidence. But an account still compares older counts after an outage. `site-lost` then had three sound segments called `unstable`, 4 s after their routers returned.
We infer that one end had counted a marker which the other had forgotten. The figures above are from before that was mended. [A whole run since](short-forms.md#whole-runs) had no such verdict.

It applies above 64 routers. It was first tried in meshes of every size, where the whole C++ suite passed but for the count of unlisted failures in the marginal scenarios: five, where two are allowed.
In the two that we read, a stream lost half on a correct route of 150 kbit/s, a third of which was control traffic, and had touched an attacker for a moment. Small meshes have few such segments to save.

## A second reader

`test_work.py` went from 300 segments to 260. That figure is only an upper limit, so the test is stricter.

Forty random meshes of 72 routers were simulated for 230 s, each with eight crashes, pauses and partitions of up to 70 s. No segment got a verdict, and only links that had failed twice became `unstable`.
In six, a stream kept losing on their thin links; before these changes, in nine.
