# Several workers

**State:** built, and not in the product. It is [a patch](unmerged-workers.patch), with which `tallyd` runs up to 16 workers. Eight carry 28 to 34 Gbit/s over many links, about five times one.
Wide links are not built. It continues [the control thread](control-thread.md).

## The problem

One worker fills one core, and [its crew](threads.md) stops at about twice that. Several must each have their own log and counts, and then a packet is logged by one and queued by another.
A careless split [accuses correct routers](the-boundary.md). The target is 4.4 times one worker on eight over many links, and 6.4 over one wide link.

## The design

A router's id, modulo the number of workers, says whose it is. So no table is needed, a new certificate moves no link, and a socket filter of twelve instructions deals datagrams out.

| the worker of | has |
|---|---|
| a neighbour | the link, the log of what comes by it, the counts of all segments that begin with it, and its overflow and loss notes |
| a far router | its routes, the runs to and from it, resends, and the log of what enters for it |

| what goes by a ring | to the worker of |
|---|---|
| a customer's packet, once its egress is known | that egress |
| a packet, once it is logged and counted in | the next link, or its ingress if it ends here |
| the word that a packet was dropped | the log that has it |
| a report with half of its note, and a notice | the link before, or the egress |
| a neighbour's reboot, a link's state, a neighbour's stall | all |

Each worker also has its own clock, counters, random streams, events and lease, and in the daemon a thread, a socket and a TUN queue. All read one table. The control plane sees one worker, as late as the latest.

| rule | without it |
|---|---|
| A hold stops all workers, and gives them one clock | the proof allows one clock |
| A lookup first empties all rings, and so does a new boot id | a packet in a ring is signed as passed on, or leaves without a log |
| Every worker hears of a neighbour's reboot | its log speaks of packets that the neighbour has forgotten |
| A worker with a full ring takes no input, and runs no timer | it drops behind an ACK, or takes its unread socket for silence |
| A worker takes no parcel that is dated after its own clock | after a pause it would date packets from its future |
| An interval is closed when all have closed it | more comes out than went in |
| While one worker is stalled, no other's lease is renewed | the router forwards on, answers no summary, and is `lossy` |

| chosen | not chosen | why |
|---|---|---|
| a lookup empties the rings in a hold | it follows the packets through them | it would not wait for the word of a drop, which goes the other way |
| a ring of parcels, one for each batch, that come back empty | a fixed ring of bytes; a closure for each packet, as in the first draft | a fixed ring can be full in a hold, where nothing may be dropped, and 16 workers have 240. Two threads meet once a batch |
| each worker writes to a TUN queue that is detached | to the one that it reads | the kernel moves a flow to the queue by which its answers come, which reorders it. That is from its source, and was not tried |
| the lowest slow-down request holds for all links | one for each worker | the excuses for it assume one rate |
| `workers: N`, and 1 by default | as many as the load needs | the number decides who owns what, so it cannot change in a run |

## What it carries

The patch brings `scripts/bench workers`, which needs 25 quiet cores. Eight sources each send to eight sinks, so seven packets in eight cross a ring.
These are three rounds of 4 s on 32 quiet virtual cores of an AMD EPYC, without the compiler's profile. No run had a verdict or a failed link.

| load | one worker, Gbit/s | eight | times one; the target for the first row is 4.4 |
|---|---|---|---|
| even, 1,400 bytes | 6.7, 5.5, 6.7 | 34.2, 27.8, 31.1 | 5.1, 5.0, 4.7 |
| 32 links | 3.2, 3.7, 3.8 | 32.4, 32.6, 32.1 | 10.1, 8.9, 8.5 |
| uneven sinks | 5.3, 6.4, 5.5 | 21.0, 18.4, 20.5 | **4.0, 2.9, 3.7** |
| IMIX | 4.1, 3.9, 3.6 | 19.9, 19.7, 19.0 | 4.8, 5.0, 5.3 |

Two workers carry 9.1 to 12.3 Gbit/s of the even load, and four 20.2 to 23.0, where today's crew of four carries 9.0 to 11.8. A hold is under way for 12 to 17% of the time with eight.
With eight plain pairs of sources and sinks, eight workers carry 38 to 43 Gbit/s on seven cores. With twice the window the even load gets only 24 to 33.
One worker is slower on the even load than on three pairs, where it carries 8.2 to 8.7 Gbit/s, and the tree without the patch 6.9 to 8.4. Against that figure eight workers give only 3.3 to 3.9 times.

Earlier figures are from four cores of a busy Xeon (model 207), in single runs without the compiler's profile. Two sources send 1,400 bytes to two sinks, so half of the packets cross a ring.

| workers | thousand packets/s | the router's cores | µs a packet | limited by |
|---|---|---|---|---|
| 1 | 718 | 0.88 | 1.23 | the router, nearly |
| 2 | 542; 491 | 0.85; 0.82 | 1.57; 1.67 | the ends, which had one core |

The second row includes the control thread and the waking of idle workers.

On too few cores several workers are slower than one. With the router and all its ends on four cores, eight carried 5.3 to 5.5 Gbit/s where one carried 7.8 to 9.8, and a hold was under way for 82 to 93% of the time. A hold waits for every worker that is off its core.
With cores for two workers, there were 418 holds a second, which took 1.8% of the time.

## The library's global word

Each call of intel-ipsec-mb 1.3 writes its one error number. Nanoseconds to encrypt a packet, as the median of three runs on a busy host with AVX-512:

| bytes | one thread | each of four | each of four, with its own copy of the library |
|---|---|---|---|
| 64 | 53 | 90 | 51 |
| 350 | 76 | 95 | 75 |
| 1,400 | 173 | 285 | 154 |

So each worker but the first loads a copy with `dlmopen`. That needs no other version of the library, and keys serve in every copy. glibc 2.36 has room for eleven, so of 16 workers five share one.
What it gains in a whole router was not measured by itself.

## What was checked

| check | result |
|---|---|
| `test_core`, `test_daemon`, `test_operator`, `test_scenario`, and the simulator's tests of queues and workers | pass, on 3bd4ff5f |
| one worker, against 3bd4ff5f | the same digests for 40 random scenarios, and for 30 with the planes apart |
| `model/rings.pml`, which the patch brings | holds, and fails for each of five broken rules |
| a real dropper of 5%, or of 0.1%, under a TCP flow at full rate, amid six routers with three workers | convicted at all of them, and no accusation lacks it. The time was not taken. It has one thread itself |
| floods, pauses, a hung worker, reloads, a restart with another number of workers | no blame, and no packet doubled. `tests/e2e/test_workers.py` and `test_flooded_egress.py` passed six times running |
| ThreadSanitizer, in eight of those tests | silent |
| 25 files of `tests/e2e`, with three workers in every router | 420 passed and 6 failed. Two are among the wrong guesses below. Four wait for a marker in another flow, which may now overtake; they are not changed |

Random scenarios, of which none blamed a correct router. A ring goes unread for up to an eighth of the delay.

| workers | delay, ms | seeds | other failures | with one worker |
|---|---|---|---|---|
| 3 | 200 | 1 to 300 | 30, 53, 158 | 30, 53, 217 |
| 4 | 20 | 301 to 600 | 313, 344, 397, 509 | 344, 451, 509 |
| 8 | 0 | 601 to 800 | 664, 695 | 642, 670, 695 |
| 2 | 100 | 801 to 1,000 | none | none |

Each is an outage of 6 to 8 s, or no seal in the last 20 s. Only 158 was looked at: on eight other seeds its scenario fails three times with three workers, and once with one. These runs are of the control thread's branch, before it landed. The first draft had 490 more.

| planted bug | caught by | as |
|---|---|---|
| a lookup overtakes the rings | `rings.yaml` | `accused:a:d` |
| a ring drops | the same | `accused:b:c` |
| only the link's own worker hears of a neighbour's reboot | a test of its own, on 5 seeds of 6 | `accused:b:c` |
| a new boot id does not empty the rings | a test of its own, in 9 runs of 54 | `accused:c:d` |

The first draft missed the last two. Its rings were eight times quicker than the queues between the planes, and so always empty before a handshake was over. `ring_delay_ms` sets them apart.

## Wrong guesses

- **That a hold may keep the workers that it has while it waits for the last.** An egress whose host is slow took tens of milliseconds for a batch, and the worker with the link stood for as long. That one then throttled its neighbour, and 2,925 of a thin flow's 10,047 packets arrived. A hold now lets the others go after 1 ms, and takes the slowest first: 10,727 of 10,727.
- **That it was enough to tell that egress how long packets wait in its rings.** It needs that to drop for its host, but the test still failed.
- **That only a stalled thread can be late while it has a lease.** One with a full ring was too, so the worker that it waited for never got a new lease, and the router stood for good. [A second reader](../runs/second-reading-threads.md) found it, and a test then showed it.
- **That a TUN device with several queues is like any other.** The kernel lets a second program join it, and take a share of the flows. So `tallyd` asks for several only in a device that it makes. On an older one, the first worker reads and all write.
- **That the host's routes are only read.** They kept their last answer, and the age of one queue's packets. A worker that met another at the kernel's notes would have dropped its packet.
- **That the tests with several workers covered the daemon's new shape.** On one thread the router was made before its time was set, and so took its host's clock for 200 years off. Two tests of the default settings showed it, late. Eleven files of `tests/e2e` had run then, and four have passed since.
- **That the table and the commands may cross apart in the simulator.** A packet from a ring then cleared its route again by the old verdicts, and five of 150 runs called a sound segment `lossy`.

## Not done

1. **The whole suite, `promise-check`, AddressSanitizer, arm64 and Harrowgate have not run.** Nor have 5,000 random scenarios, or snapshots of real routers. No planted bug tries the rule for leases, or that for a parcel's date.
2. No dropper has had several workers itself, as a stage's hooks run one at a time.
3. An edge was not timed. All flows to one far router meet at one worker, so it gains only with many.
4. An ingress drops early for a queue in the kernel only if one worker reads the packet, and has both its egress and its link.
5. Ranks, the budget for samples, the room for segments and the memory for resends are each worker's own, and so add up to more than one router's. Only the first worker's heap is warm.
6. A neighbour hears only of the lag of its own link's worker. Links may fall unevenly to workers, and nothing evens that out.
7. A hold stops all workers, though most concern one link.

## What wide links need

A lane is a session of its own, so three things that the patch rests on must go.

| today | with lanes |
|---|---|
| a segment has one keeper, which lends it in a hold | every worker counts it, and a hold adds their entries up. Counts and sums add, but each worker must fingerprint until the *whole* bin is too large |
| a `Neighbor` has one session, and `worker_of` takes a router | it has 16 that rise and fall together, and `worker_of` takes a run's low bits. The socket filter reads the lane |
| a question shares its numbering with the packets, so a router that was rolled back finds out before it signs | a barrier in each lane must do that. Without it two correct routers contradict each other |

The threads, sockets, rings and holds can stay. Between two wide links no packet would cross a ring.
