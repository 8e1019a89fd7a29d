# Displaced traffic, full queues and what they cost in control bytes

## The problem

The first version caught every attacker and then failed three scenarios. The lab sizes every link to its load, so when
GEANT's hub is convicted, several times a link's capacity lands on it. In `one-customer.yaml` 47% of all packets were then lost,
the victim's stream delivered under half for seconds on end, and control traffic was 3.8% of the data.

All figures are from the simulator with the file's seed. The short runs are the same files cut to 27-35 s.

## Moves

| | `one-customer` moves | `cascade` moves | `cascade` stream |
|---|---|---|---|
| Leave any route that loses 1.25%, for whatever avoids the most | 26,669 | 138,326 | under half for 84 s |
| **A move is a trial** | 5,640 | 10,989 in 35 s | no outage |

The first design sent one-hop flows over seven hops, which is how telephone networks used to collapse. Now an ingress
keeps each link's measured loss, charges each extra hop a tenth of the loss that it is fleeing, moves at most 2% of its traffic a second, and takes
a move back unless it halves the loss. (The `cascade` row also includes the queue below, and a change to the lab's
smallest link size.)

**Our wrong guess:** that the moves caused the 47%. With them damped it was still 47%. The links across the cut that
the hub used to bridge simply lack the capacity. No router can mend that, and the README says so.

A hop first cost a fixed 0.2%. Against 70% loss that was nothing, and ingresses chose detours of 14 to 17 hops, on which
packets expired and set off examinations. Later we let any route that lost 90% go anywhere, and the long detours were
back: control rose from 0.37% to 0.55% in the lab. A route is now hopeless only after 100 losses in a row.

## Scattering

On Harrowgate there is room, seven parallel routers' worth, and still 12% of all packets were lost once five hubs were
convicted: every ingress took the same next-shortest route. Now a displaced route is found with each link's cost raised
by a random share, different for each ingress. At 5,000 packets/s a router, 28 s:

| costs raised by up to | none | 5% | 15% | 40% | 100% | 300% |
|---|---|---|---|---|---|---|
| lost in queues | 12.0% | 10.6% | 9.3% | 7.9% | 7.6% | 7.1% |

That was with one draw for each ingress. We took 150%, with seven draws, each for a seventh of the egresses. It changes
nothing on GEANT and Sprint, which have no parallel paths to scatter over. It costs displaced traffic some delay.

## Who gets a full link

The victim, just moved away from an attacker, should not be the one who pays.

| queue | victim's delivery, `one-customer` | a stream in `honest-storm`, while a hub is paused |
|---|---|---|
| Drop-tail, with headroom for ingresses that hold very little | 10% | 6% |
| Dynamic thresholds; ongoing flows count four times | 42% for a second, then all | 20% |
| The same, sixteen times, in a shorter queue | 78%, then all | 10% |
| **A guaranteed share of the queue for each ingress; ongoing flows count sixteen times** | no second under half | 65% for a second, then 96% |

Dynamic thresholds are elegant, and failed because batches arrive together: the free room that they share out was zero
by the time that the stream's packets came.

Fairness between ingresses alone cannot save a stream from its own ingress's background, nearly all of which is new
flows. So the ingress marks packets of flows that it has seen before (a 32 kB table, whatever the number of flows), and
queues keep the two apart. In real traffic most packets are of ongoing flows, and the weight leaves new ones their due.
A faulty ingress can mark everything, and so take at most one such share.

## The smallest link

The lab first gave no link less than the median loaded one. In `excuses.yaml` and `cascade.yaml` that can be less than one
stream sends, so a stream that was moved could not get half through on any router's account. We raised the floor to
twice the largest stream, and the scenarios passed. That was a change of the load after a failure, and a reviewer
rightly called it an easier test. So the floor is gone, and the routers changed instead.

| seconds in a row under half | `excuses` (limit 3) | `cascade` (limit 2) |
|---|---|---|
| one route for each flow, with the raised floor | 0 | 0 |
| one route for each flow | **36, 101** | **5** |
| **spillways**: a flow too large for its detour takes turns on up to four routes | 2 at worst | 0 |

Spillways reorder packets, so they open only on a detour whose certified capacity is too small. Their extra routes are
traced like any other, but the route watch does not move traffic off them. The watch also still knows nothing of
capacity, and sometimes trades 2% of loss for 20% before it moves on.

Thin links also showed that a sharp share of the queue goes wholly to whichever flow comes first in each batch: one
stream got 4%. With the share drawn anew for each packet it gets 20%.

The queue and the spillways have [since been rebuilt](full-links.md).

## Control bytes under heavy loss

| change, in order | `one-customer` control share |
|---|---|
| first version | 3.8% |
| bitmaps where shorter than ranges; a far end's word dropped unless a note needs it; thin routes wait to report | 1.1% |
| late packets on full links no longer traced (5,853 traces in 70 s became 18 in 35 s); copies paced and cut after a conviction | 0.43% |

Copies count as control traffic. At first they were 95 MB of a 35 s run, most of it through innocent suspects.
They also crowded the victim off its new route (`excuses.yaml`: 25% delivered for 4 s), so they are now limited to 30% of each link.
