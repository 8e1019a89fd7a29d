# The simulator

## One tick for all routers

Records must be identical for a seed, and Harrowgate forwards 12.8 million packets a second, so one thread with one
event queue was ruled out on paper: at 0.55 µs a hop (measured on `first-drop.yaml`) its 75 s would take nine minutes
before any cache miss or control message. Lookahead from link delays does not help either, because routers within a
site are 0.1 ms apart.

So time moves in ticks of 5 ms, which is also how long the daemon gathers packets for one datagram. What a router sends
goes into a tray of that wire; the far end empties it in the next tick, while the sender fills the other tray. No lock
is taken, and the order of arrival is the order of the wires. The price is that a hop takes at least one tick.

Signatures, key exchanges and path searches are counted and charged as time in which the router reads nothing and its
datagrams leave later. An fsync takes 6 ms on average, and a crash loses whatever it had not confirmed. Forwarding
itself is not charged, so the simulator cannot show a router that is short of CPU for packets: the lab does.

`cpu_s` and `max_rss_mb` in `report.json` are measured, and are the only values that differ between two runs.

## A run that did not repeat

One seed of `split.yaml` gave either of two runs, on one thread too. There were two suspects, and each was mended alone:

| build | failures of `RecordsDependOnTheSeedAndNotOnTheThreads` |
|---|---|
| as it was | 2 of 16 |
| a message's work no longer rounded by the thread's earlier total | 8 of 16 |
| the route watch no longer fades the accounts that it only looks at | 0 of 16 |

The watch asked whether any one customer had most of a route's loss. It faded each account as it went, and stopped at the
first that had. The answer was the same in any order, but which accounts had been faded followed from a hash table's
addresses. Switching address randomisation off had not cured it, which had led us away from hash tables; but routers
take their turns by measured time, so the heap differs even then.

The rounding was mended as well. `HashMap` now offers no order but that of its keys, and an architecture test keeps
other hash tables out of all that the simulator runs. After that the test passed 48 times of 48, and 300 random
scenarios each gave the same records twice (`tally sim fuzz --twice`, of which the test suite runs a sample).

## Traffic

Each customer at each ingress sends at its peak for half a second, or not at all. Whether it does is a hash of the
customer and the time, so there is no state for 2,000 customers at 320 ingresses: candidates are drawn at the peak
rate, and those of resting customers are passed over. On Harrowgate this gives 72,894 segments of 3 or 4 routers in
use, and a busiest router at 18.5 times the mean.

Streams were first sent at exact intervals. Two with the same rate then met a full queue in the same order every time,
and one lost everything (fuzz seed 737). Each packet now leaves at a random point of its slot.

## Sizing links for `congestion_loss`

Each link's queue is run on a model of its own traffic, and its capacity is found by bisection. The first guess was
that losses on the n tight links of a route add up. They do not: each link smooths the traffic for the next. Measured
share of packets lost, with the route watch off, when each link is sized to lose the target over n to a power:

| network | target | power 1 | 0.5 | 0.25 |
|---|---|---|---|---|
| Abilene, 2,000 packets/s, burstiness 3 | 1% | 0.55% | 0.70% | 0.80% |
| Abilene, 2,000, burstiness 5 | 5% | 3.0% | 3.9% | 4.4% |
| Abilene, 20,000, Poisson | 1% | 0.24% | 0.37% | 0.46% |
| GÉANT, 5,000, burstiness 3 | 1% | 0.37% | 0.71% | 0.94% |
| GÉANT, 5,000, burstiness 5 | 5% | 2.3% | 3.5% | 4.4% |
| Sprint, 1,000, burstiness 3 | 1% | 0.79% | 1.3% | 1.7% |

0.25 is closest over all, and still off by half on smooth traffic.

No link is smaller than the median loaded one. That was not enough: at 1,000 packets/s a router, Harrowgate's median
loaded link carries 21 packets/s, so a stream of 200 that was moved lost over half for 6 s of a 10 s run with no
attacker. Every link now also has room for twice the largest stream. Adding that to the median, instead of taking the
larger of the two, left too few tight links. That floor made the scenarios easier, and was later taken back:
[congestion.md](../replaced/congestion.md#the-smallest-link).

## Speed

`harrowgate.yaml` at its full rate took 636 s on 14 threads of a shared machine: 4,193 core-seconds and 7.8 GB (commit
ffb85a5). It was not timed on 32 idle cores. [Growth](../runs/earlier-results/growth.md) has 160, 640 and 2,560 routers at a
tenth of that rate.

The first run of 2,560 routers called 20 sound links `lossy`: [growth.md](../replaced/growth.md) has the cause.
