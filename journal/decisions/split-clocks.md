# Clocks that split within one island, and links that are choked

Two ways in which a link's state was wrong, with no attacker. Both came from random runs.

## Sound links stayed down

**The problem.** After all routers rebooted, neighbours that were within 0.4 s brought their links up. Round a ring such differences add up, so some other link
was over 0.4 s and stayed down. Its ends were in one island, so neither stepped. Nor did they slew: a median keeps an edge between two groups as it is, and
one neighbour is not more than `f`. That broke the rule that the mesh returns to rest. `clocks-that-add-up-round-a-ring.yaml` has six routers, and lost 88% of a stream for good.

600 random meshes of 5 to 14 routers all reboot, with up to three groups wrong by 0.5 s to an hour, and skew of up to 200 ms. Seconds until every link is up; "never" is 88 s.

| | 99th percentile | runs over 10 s | never |
|---|---|---|---|
| before | never | 42 | 23 |
| slew toward any neighbour over 0.3 s off, to at most 0.2 s from the others | 29 | 38 | 0 |
| the same, to 0.3 s from the others | 30 | 38 | 0 |
| and jump by that much before the first link comes up | 56 | 36 | 3 |
| slew toward one over 0.4 s off, and use a link that can be used after 4 s | 4.9 | 2 | 0 |
| **after 2 s** | 3.5 | 2 | 0 |
| at once | 11 | 6 | 0 |

We expected slewing to be enough. It ends every split, but at 10 ms a second, and it cannot be faster without looking like a slow route. What had escaped us
is that holding such a link down gains nothing: its ends' packets meet the same difference by the longer way. The hold is only of use to make an island step, and
that takes under 2 s. The second limit of 0.5 s, at which a link that was up used to close, went with this. Jumping was worse, probably because neighbours jump at the same time, on stale readings.

Not built: slewing to the mean, or to the middle of the extremes. Either would close every gap, but one liar could then drag the whole mesh. As it is, a liar moves its own
neighbours by 0.2 s, and nobody else (`AClockThatIsShownALittleOff`).

**What is left.** Beyond 0.75 s a link still waits for the slew: 28 and 41 s in those two runs. Beyond about 1.15 s it can wait for good, if both ends have other neighbours
that hold them back. And in two runs islands stepped back and forth, which cost a stream over 3 s.

## A choked link stayed up

**The problem.** A wire that falls to 50 kbit/s still passes probes, so its link is up. Its packets are given up, or come too late to draw a report, so the ingress learns
of it only when its markers time out. `choked-link.yaml` was out for 4 s.

600 random meshes without congestion, each with one link or router choked for 3 to 15 s:

| | runs that broke promise 5 | mean outage | all packets lost |
|---|---|---|---|
| before | 18 | 2.51 s | 2.7% |
| a link fails once it has kept giving datagrams up for a second | 0 | 2.24 s | 2.7% |
| and is then held down for the longest time, since it seems sound while idle | 1 | 2.24 s | 2.4% |

A second was still too long where a whole hub was choked: a stream that left one of its links waited as long again at the next (`choked-hub.yaml`). The limit is now **the time of one
repair, 0.6 s**. Of 1,500 further meshes one failed with a second, and none with that; the mean outage went from 2.31 s to 2.18 s.

The longer hold-down is one more rule and mended nothing: the usual one grows fourfold with each failure. A router that lags does not count the time, as the
missing receipts may be in its own socket.
