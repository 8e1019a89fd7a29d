# One cache line for each route

## The problem

Harrowgate's 640 processes need 30 of 32 cores at rest, and about a third of that is the router's own logic for each packet.
Every router worked out the same things from a packet's route again: its position, up to four slates, whether the route is allowed, and at either end its run.
Each took a hash or a walk, and most took it twice, once to fetch ahead.

[Two](packet-path.md) [earlier](packet-pipeline.md) pages argued against one entry for each route: it is one more miss before all the others. Neither timed it. A prototype for transit alone then saved about one core of 30.

**The result is 7% of a router's CPU on a cut of 80 processes.** The aim of 25%, for all changes together, needs more than the router's logic can give.

## The design

[`Fib`](../../src/core/dataplane/forward/fib.h) has one entry of 64 bytes for each route, at the ingress, in transit and at the egress. There is no second path: a new entry is out of date in all its parts, and the packet fills them as it goes.

| part | whose | out of date when |
|---|---|---|
| the route, compared whole; the position | `Fib` | never. A route of over 12 routers has a copy beside the table |
| the slates, both ways | `Census` | the packet has another interval or class, or any slate was wiped. Markers and barred packets always search |
| the clearance | `ClearedRoutes` | a certificate has come, or new blame may lie on this route |
| the run | the tallies | the run in that place is another. They check that for each packet |
| bytes for the onward loads | `OnwardLoads` | it takes them once a second, and before entries move |

- **Blame voids only the routes that may cross it.** The prototype voided all. A verdict reaches all routers at once, so each would then judge all its routes again, just when CPU is shortest.
- **Entries move only between batches,** because a hook or the host can call the forwarder again in the middle of a packet. What finds the table full meanwhile gets an entry that is not indexed.
- **The table is bounded.** When it is half full it keeps the routes of the last ten seconds: 1,024 for each link and 32,768 at most, or else none. An ingress that names ever new routes costs each of its packets a miss.
- **Onward loads are not sampled,** as was planned. With one packet in 16, the busiest second of a thin link would read too high, and `tally explain` could call it full. That is an argument, and sampling was not built. In the entry they are exact, and their cost is no longer seen in the profile.

## How it was measured

`bench/costs.py --sites 5` on four cores of an EPYC of family 26, with no compiler profile and no LTO. The host's load was 60 to 80, and whole runs could not be compared: they differed by a tenth.
So two builds were dealt out among the routers of one run, and then swapped. Each figure is from one such pair, by `perf`'s samples. The kernel's share, which no change touches, moved by up to 0.7 points, so totals are good to about 1%.
A change by itself is read from its symbols.

| change | points of a router's CPU | together |
|---|---|---|
| slates by their places and side by side; the clock's divisions once for each moment | 2.1 | 4.6% |
| the clearance | 1.2 | |
| onward loads | 0.9 | |
| runs by a hint | 0.9 | |
| the table's own search | -0.9 | |
| no buffer is cleared before encryption or decryption | 0.2, as the cipher then waits for the memory | |
| a queue's window and empty lines are checked more cheaply | 0.3 | |
| a whole packet's room is fetched ahead of a copy, not 8 lines | about 0.8 | 2.3%, with the last row of what failed |
| prefixes lie in a table that is probed linearly | 0.7 | 2.0% |
| frames are built in place, and less is copied between steps | 0.6 | |
| **all, against the start, in a pair of its own** | | **7.1%** |

The steps add up to 8.7%, so take the last figure. The same builds simulated 256 routers for 4 s in 56.3 and 51.1 s, once and side by side, in the same memory.
Not timed: 640 processes, a build with a fresh profile, the marked packet that no longer allocates, and late packets, whose slates are fetched ahead too.

Of 60 random scenarios, 44 kept their digests. The other 16 differ only in `ingresses` of the onward loads in `status.json`. Those four names are lower bounds that depend on the order of counting, which is by route and no longer by packet.

## What failed

- **[Fetching the next link's queue and buffer ahead](forwarding-table-next-link.patch),** which applies to 8d036d57. `Link::send_frame` waits for memory, so this looked certain. In separate runs the steps that fetch grew by more than the queue shrank.
- **Chasing one stall.** A read of 16 bytes that were just written in smaller parts waits for all earlier writes, and those are of whole packets to cold memory. Each time that one such read was removed, the wait showed at the next. Only fetching further ahead shortened it.
- **Two plain loops in place of the pipeline,** at routers with no customers: 0.2 points, which is not worth a second way through.

## What is left

Of the cut's CPU, the kernel has 25%, `forward` 12%, `link` 11%, `tally` 9% and copying 4%. No function of these folders is over 1.7%, and no change that we could name would save more than one point.

- Fingerprints for summaries take 2%. A share that outgrows 256 packets wastes those it has had, but nobody knows that beforehand.
- The ingress copies each packet into cold memory, for resends. Stores that bypass the cache were not tried.
- Idle links already sleep. The sessions of busy ones take about 6%, spread over dozens of functions, and fall only with fewer datagrams.

## Edited tests

- `cleared_routes_test.cc` keeps each route's clearance in its fixture, and `onward_loads_test.cc` each route's meter. Their cases are unchanged.
- `slates_test.cc`: `Slates::find` gives a pointer. Its new case fails if the census ignores either a wipe or a change of heading.
- Two planted bugs follow their lines: `interval-by-own-clock` and `summary-across-restart`. Both apply, and neither was run again.
- `test_work.py` allows 12,000 instructions for a packet and hop, where it allowed 12,300. It counts 11,961, with other changes of the same hour.
