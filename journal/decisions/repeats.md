# Fast reroute that keeps flows in order

**The problem.** For 40 ms a stall looks like a death, so [fast reroute](fast-reroute.md) moved traffic, and the router then woke and forwarded older packets: [stall-reorders](../bugs/fixed/stall-reorders.md). That broke row 23 of the promise check.

## The options

| option | gap after a death | why not, or why |
|---|---|---|
| the egress holds the backup's packets until the old route's have come | 250 ms; not built | After a death they never come. Any bound that covers a stall of 120 ms misses the target |
| the egress drops what the old route brings late | 43 ms; not built | The row forbids loss too |
| take an ICMP error as proof of a death | not built | Only a killed process sends one, and no host that has lost power |
| the router before the link sends the stranded packets back to the ingress | not built | Nothing to pay at rest. But it lacks what the silent router has receipted and not sent on, and the egress would have to sort |
| **the ingress keeps its latest packets, and repeats them** | **43 ms** | Whichever way is quicker has all the packets in order, so the egress only drops doubles, and holds nothing |

The price is one more copy of each packet at its ingress, and 250 ms of memory. Transit routers pay nothing. An ingress whose `reroute_buffer_mib` holds under 80 ms stops copying for a second at a time, and takes no backup within the dead time: order wins.

The return needs repeats too, or the route overtakes a slower backup.

## Figures

Six plain routers in namespaces, as in `bench/failover.py`, 1,000 UDP packets a second. One trial of each, on three cores of a busy machine:

| fault | gap before; now, ms | lost before; now | reordered before; now |
|---|---|---|---|
| q stalls for 120 ms | 42; 42 | 0; 0 | 41; **0** |
| p stalls for 200 ms | 43; 42 | 0; 0 | 42; **0** |
| p is killed | 43; 43 | 42; **0** | 0; 0 |
| q is killed | 43; 43 | 42; **0** | 0; 0 |

Beside a TCP flow of 300 Mbit/s on links of 1 Gbit/s the gap is 50 to 60 ms, as the repeats take their time on the link.

The plays `surge`, `faults`, `pauses` and `upkeep` of the promise check, run once by the author, broke no row. Row 23 held in all 2,659 cases.
The copy's price at 640 processes and at line rate was not measured.

## What we got wrong

The backup was checked every 100 ms for whether the stranded packets were still kept. Under load they were forgotten just before the link went down, and the traffic returned to the dead router for 10 ms. Only real routers showed it, as the simulated stream was too thin to fill a block.

`AnEgressThatRestarts` then counted 51 refusals in two cases, where it allows 50 and had 7. The 7 were luck: a marker happened to fetch the new boot just before the traffic returned. Without that a round trip of 50 packets is refused, as in its other two cases,
and the 51st was a probe of steering's. An empty packet is no loss, so it no longer counts as `maybe_replayed`.

## `honest-storm`

Every simulation with a fault is redrawn. This scenario's limit on the outage was marginal before, as the stream's ways are full while `de` is down. Its first 44 s, `outage_s` against a limit of 2:

| seed | 5 | 101 | 102 | 103 | 104 | 105 | 106 | 107 |
|---|---|---|---|---|---|---|---|---|
| bf9ca69b | 2 | 0 | 0 | 1 | 1 | **3** | **8** | 1 |
| with repeats | **8** | 1 | 0 | 1 | 1 | 2 | **4** | 1 |

The cause was in the queues, and is [mended there](claimants.md).

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `FastReroute.KeepsAFlowInOrderThroughAShortStall` | no reordering was expected to fail | it must hold | only the mark is gone |
| `FastReroute.LeavesADeadRouterOrLinkInAThirdOfTheDeadTimeAndGivesNoVerdict` | 1 to 82 packets lost, at one a millisecond | none lost; no backup before the fault, and one within 80 ms of it | Loss stood for the time, and for the fault having struck. Both are now read directly. The faults and the seed are the same |

**A second reader** finds both as strict. `AnEgressThatRestarts` is unedited, but passes because its counter now leaves out empty packets.
The new `DeliversEachPacketOnce…` could not see a double, as a stream's rows count that once, so it now reads the egress's counter too. With the rows made to count doubles, 300 runs of six random stalls and crashes each showed none in over 600 reroutes.
The rows now always count them, and one double between correct ends fails any run's check of delivery.

**A second reader** found the check of doubles only stricter, and the test of backup-overtakes unchanged but for its mark.
