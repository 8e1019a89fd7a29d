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
They are forgotten only when their intervals are too old to be evidence. Test copies have a payload, and are counted like the packets that they imitate.

**What an attacker gains.** It can forge or drop four markers on an otherwise unused segment in about 35 s, unseen by summaries. A verdict for loss needed ten packets before too, and the egress still traces a forged marker.

It applies above 64 routers. It was first tried in meshes of every size, where the whole C++ suite passed but for the count of unlisted failures in the marginal scenarios: five, where two are allowed.
In the two that we read, a stream lost half on a correct route of 150 kbit/s, a third of which was control traffic, and had touched an attacker for a moment. Small meshes have few such segments to save.
