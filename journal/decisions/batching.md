# How packets are batched

A datagram costs the kernel several microseconds and a wake-up more, where auditing a packet costs a fraction of one. So
packets for one neighbour share a datagram, and a router that shares its core wakes only every so often.

## The period and the size

GEANT's 40 processes at 20,000 packets/s, IMIX, 7 s each, one run each on a busy Xeon
(`tally lab run --batch-ms N --datagram-bytes N`). CPU for a packet and hop, in µs, making the traffic included:

| wakes | at every input | 1 ms | 2 ms | 5 ms | 10 ms | 20 ms |
|---|---|---|---|---|---|---|
| 1,472-byte datagrams | 8.7 (fell 10% behind) | 5.9 | | 4.2 | | 3.4 |
| 9,000-byte datagrams | 6.5 | 4.9 | 3.4 | 2.6 | 2.1 | 1.8 |

Each hop adds half a period of delay on average, so no one period suits every lab. The lab takes the shortest at which
it expects wake-ups and datagrams to cost a twentieth of the cores: on 32 cores 1 ms for Abilene, 2 ms for GEANT and
20 ms for Harrowgate. Nothing longer is possible, because the router's timers need a poll every 20 ms. `tallyd` itself
does not wait at all unless it is told to.

## The interval

How long an egress may wait to report on a route where nothing is wrong. Harrowgate in the simulator, at 5,000 packets/s
a router with no attacker, 20 s, one run each:

| interval | 1 s | 2 s | **3 s** | 5 s |
|---|---|---|---|---|
| control bytes | 1.22% | 0.80% | 0.62% | 0.45% |
| CPU, s | 219 | 224 | 220 | 221 |
| memory a router, MB | 5.6 | 5.7 | 5.8 | 6.1 |

A gap is reported after 0.3 s and a busy route every 256 packets, so the interval hardly enters the time to catch an
attacker. It is added to that time only where a thin route falls wholly silent. 3 s is the shortest with which the full-rate
scenarios kept some margin under 0.5%.

## What else was tried on Harrowgate

At 20,000 packets/s on a quiet EPYC, one run each; cores in use before the first attack, sampled every 3 s.

| | cores | |
|---|---|---|
| **9,000 bytes, 20 ms, huge pages** | 28 to 30 | the only one of the four that survived the attacks |
| 32,000-byte datagrams | 27 to 28 | a small gain, and no real network carries them |
| `SCHED_BATCH`, so that a waking router preempts nobody | 30 to 31 | no gain |
| no huge pages, and a heap that is never trimmed | 31 | page faults were not the cost; TLB misses seem to be |

All four were within a few cores of saturation, so which one survived may be luck.

The daemon sends datagrams of over 1,500 bytes straight from the router's buffer instead of gathering copies for one
`sendmmsg`: that copy was 4% of the routers' time, all of it into cold memory. We did not measure the change by itself.
