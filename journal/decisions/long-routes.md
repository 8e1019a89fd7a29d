# Routes of 128 routers

A real fibre carrier's map is 58 hops across. A route held 40 routers, so `tally keygen` refused such a map, and a longer detour delivered nothing.
All figures are from the simulator, with one seed, unless they say otherwise. The machine was busy with other work throughout.

## The format

Six bits of a frame's first byte counted the routers. A second byte for all would have cost the customers' MTU of 1,400, so 63 now means that the count follows in the next byte.
Short routes keep their bytes, and nothing that is kept for a packet or a route has room for 128. One thing would have broken silently: a queue drew its lots from the first 104 bytes
of a frame, which on a long route are the same for every packet.

## What the fixed waits did

With only the limit raised, `long-haul` (64 routers end to end) named both links, and missed two limits.

| | only the limit raised | waits that grow | and fewer markers |
|---|---|---|---|
| control, of data (limit 5%) | 6.7% | 2.4% | 2.2% |
| copies; testimony | 5.1%; 0.31% | 1.1%; 0.007% | the same |
| lost by the two victims | 435 | 28 | |
| outage, s (limit 0) | 1 | 0 | 0 |

We had expected overdue reports to be the trouble. They were the smaller part. **The outage came from the grace after new blame.** The router behind an accused link refused packets after 0.25 s,
while the record needed 0.57 s to reach the ingress, and its last packets 0.26 s to come back.

That was not all. Four seeds held, and then seeds 8105 and 8106 missed, with 6.1 and 6.2% of control. Packets now had a longer grace, but reports on them were still refused after 0.25 s.
So an ingress that the liar had left alone found its report overdue, took itself for a victim, and sent 3,000 copies over 66 hops. With a grace for reports too, both seeds have under 1%.

## One rule

A route of over 16 routers has an *extra time*, and each wait for something to cross it adds a multiple of that: [the protocol](../../docs/reference/protocol.md#long-routes) has the table.

| where the time could come from | |
|---|---|
| the run's measured round trip | not built: a router on the route can stretch it at will, and an egress or a transit router has none |
| so much for each hop | not built: batches of 20 ms need 25 ms a hop, and a black hole on a quick route of 64 would then last 1.4 s longer |
| the map's delays, for links beyond the 16th router only | built first. On 1,280 routers with batches of 20 ms and no attacker, testimony fell only from 1.8 to 1.4 kB/s a router: the first 16 had already used up the fixed wait |
| **the map's delays for all links, from 10 to 30 ms each, less 150 ms** | 0.75 kB/s there |

Routes of 13 to 16 routers with batches of 20 ms are still traced for overdue reports: 938 of the 1,778 traces under the first form. We left them, so that routes of up to 16 behave exactly as before.
`first-drop`, `one-customer`, `colluding-rewrite` and `honest-storm` have the same events, harm and streams.

Each part has a test in `tests/hostile/long_routes_test.cc`, most on 45 routers at 20 ms a hop. Before the change:

| part | without it |
|---|---|
| the waits for reports, and the age that is slow | a sound route is traced, and left |
| the grace at the blame | the victim loses 98 packets, of which the liar dropped 13 |
| the age at which a loss is no strike | beyond 0.5 s every packet "may have expired in a repair", so a dropper of 0.3% has no verdict from summaries |
| the wait for a trace | 0.5 s for each router outlasts the 20 s for which the asker remembers its case, so a silent dropper gets no copies |
| 20 ms at each router for a record | on a line of 200 with slow disks, **two correct routers seal an epoch differently** |

The shorter steps of a trace's wait have a price, which we did not measure. If one router is silent and the question is also delayed by 80 ms on an earlier link, the asker suspects that link. That moves traffic, and gives no verdict.

**Δ stays 3 s everywhere.** A Δ that followed the map would differ between routers whose maps differ, and agreement rests on its being the same. Instead each router, by its own map, takes a record for late that much sooner,
as it already did for slow wires. Too high a figure only skips epochs. `model/epochs.pml` has that rule as `EXCESS`, and all 53 searches of the models were run again.
The figure is that of the quickest way. Attackers that withhold a record can force it round a longer one, for which there is only the slack in 20 ms a router and Δ.

**A trace's checks.** Each router that saw a contradiction checked the whole chain: n²/2 checks. On a long trail it now checks the two statements, so a trace costs about 5n.
We first did so on all trails. That changed `first-drop`, since the inbox counts checks toward what it reads in one poll, so short trails are checked whole as before. The testimony's bytes still grow as n², so a long trace still counts as several.

**Searches for copies.** With `f` = 20 an examiner made 42 path searches for each suspect in one step. It now seeks 12,800 / routers routes in a poll. That figure is calculated from the cost of a search, and was not timed.

## Results

| | bypass, s | excluded everywhere, s | control |
|---|---|---|---|
| `long-haul`, seeds 15 and 8105 to 8111 | 0.80 to 1.19 | 0.94 to 0.97 | 0.8 to 1.0% |
| as 128 processes, seeds 15, 15 and 8104 | 0.60, 0.73, 0.55 | 0.58, 0.57, 0.55 | 1.0, 0.8, 0.8% |
| a ladder 100 hops across, 200 packets/s, a liar at hop 85 | 1.8 | 1.5 | |
| the same at 10 ms a hop | 3.5 | 3.0 | |
| the same as 202 processes on four cores | 3.8 | 3.1 | |
| it drops everything | 3.9, with an outage of 3 s | 3.4 | |
| it blames its wire; it is silent | 1.5; 5.7 | 18; 24 | |
| a ring of 125, with a detour of 122 routers; as processes | 0; 0.1 | 0.9; 1.0 | |

Every promise held in each. Only the first row has the grace for reports. A crash at hop 85 costs the stream 1 s of its packets, as only the ingress can reroute. With `f` = 32 the hub of a wheel of 34 spokes was convicted in 6.5 s, and `tally-verify` accepted the 46 kB of evidence.

**As processes, `long-haul` then missed its limits in five of nine further runs**, with the grace for reports; one more before that had held. Each miss had an outage of 1 or 2 s, four lost 4 to 21% of a stream at the end, and one had a sound `unstable`.
In the four whose records we kept, routers had stalled for longer than the dead time, and lost their links. On a ladder two such stalls cut the mesh, and one costs a far ingress its round trip.
Beside the last four runs a process on each core only slept and watched the clock. In both that missed, those processes stalled too, for up to 0.96 s, when the links failed. They also stalled early in one that held.
So we lay the misses to the machine's other work, but the final code has not been run on a quiet machine.

## The known issues of routes over eight routers stay

They come from a deadline that stops growing at the eighth router. The extra time cannot mend that: it says what a link usually takes, and the deadline's step must cover the worst, with the clocks' difference.
We tried [a deadline that is spread over the route](long-routes-spread-deadline.patch), from 1 to 3 s, without the allowances for nearly expired and early packets.

| | today | spread |
|---|---|---|
| the tests of `early-stamps` and `overdue-at-one-end` | fail as expected | hold, but `IsNotCoveredByEarlyJunkThatOverflowsItsJudgesQueue` fails; we did not find out why |
| `two-holders` | no verdict | the first holder's segments are `lossy` after 12 s. Its test, which asks r12, still failed |
| one ingress sends nearly expired packets along a line of 16; 32; 64. Runs of ten with a sound segment `lossy` | 0; 0; 0 | 0; **2; 2** |

Those lines had idle links of 5 or 20 ms, and clocks within 50 ms. A step of 67 ms or less is under the clocks' difference. So it trades covers that take two attackers for a framing that takes one, and was not kept.
It might serve routes of 9 to 16, but [full links of 150 ms](account.md#the-far-end-of-the-deadline) are already too much for a step of 334 ms.

## Reports keep their route

We counted what reports carry on every link, for 20 s at 2,000 packets/s with 1% of loss in queues. A label of two bytes could stand for a route from the second report that a router relays on it.

| routers | a report, bytes | its route | a label would save | of all control | labels at a router |
|---|---|---|---|---|---|
| 160 | 39 | 10 | 6 | 2.7% | 240 |
| 640 | 63 | 19 | 10 | 3.7% | 440 |
| 1,280 | 82 | 26 | 13 | 4.1% | 570 |
| `long-haul`, 70 s | 85 | 68 | 34 | 9% | 1,480 |

Reports grow more by their notes than by their route, and nearly half are the first on their route. A longer run would save more, but at most twice as much.
For that a transit router would keep state for each route, which an attacker can crowd, and a forgotten label would read as lost packets on a route that avoids the attacker. Not built.

## Who can be named

`f` + 1 links are too few: once `f` are accused, no packet can pass through the router. A wheel's hub is convicted with `f` + 2 spokes, and not with one fewer. `tally topology check` applies that.
An author still has 16 slots for complaints. More than 16 sources of late records at once were not tried.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `long_ways_test.cc`, all four | a chain of 42, two over the limit | 130 | the same margins and limits, at the new length |
| `keygen_test.cc`, the way that is too long | 41 refused, 40 accepted | 129 and 128 | likewise |
| `paths_test.cc`, four of `PathsThatFit` | maps that exceed 40 | the same maps and dice, behind a line of 88 | 40 routers of room remain, and the counts of shortened and too long ways are still demanded |
| `PathsThatFit.TakeBoundedWork…` | a bound from `kMaxRoute` | the same number | it would have tripled |
| `test_scenarios.py` | | `long-haul` is among the large ones | an addition |
| `MakesNoVictimOfAStreamThatItLeavesAlone`, which is new | its first draft failed: `bank` had a detour of 1.7 s, and its last packets were still on their way when the run ended | `bank` has a short detour | it asks about `acme`, and all checks of the run still apply |

**A second reader** finds the older tests as strict as they were: their lengths moved with the limit, and their seeds, times and bounds did not.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#long-routes) leaves out, as they stood at `010bce74`.

| what | on a route of over 16 routers |
|---|---|
| the wait for a report, also for that on a marker or a probe | twice the extra time more |
| the age at which a packet is slow | the extra time more. A new run is allowed what its route has beyond that of the quickest run |
| the grace at a router that a packet reached over a blamed link | three times the extra time of the route so far: for the record to reach the ingress, and its last packets to arrive |
| the grace for reports after new blame | four times the extra time, so that those on the last packets get back |
| the age at which a lost packet is no strike | from the 17th router on, 2 s less a step for each link of the longest segment: 1 s if `k` is 2 |
| a marker on a thin run | uses up a turn for each 16 routers |
| the wait for a trace's answer | 0.5 s for each of the last 15 links, and 80 ms and the round trip for each earlier one |
| a trace's signature checks | the asker checks each statement. A router on the way checks two for the question, and then only those that contradict each other, unless one of them is forged |
| a record's crossing | 20 ms at each router beyond the 16th, for its disk. Δ itself never changes: see Epochs |

**Routing around segments.** The path search charges the extra cost of an excluded segment on the step that completes it. That can cut off a
router which another way would reach, as a tree has one way to each. Then the search is made again without one link of each such segment,
and without the far end of each that is barred, as one with gaps has many ways from there.

If the best way has over 128 routers, or crosses a `lossy` segment, one more search, which also counts hops, gives the best route that fits, for all such egresses at once. It keeps fewer
than 120 ways to each router, and 2,048 in all beside the shortest. If no route fits, the ingress raises an alarm at the first packet that it loses, and again only after a minute without one.
