# A flow's path, and a case against a box that does not run tallyd

## The problem

A tester who played a carrier could not see the path of a flow, saw nothing of an idle link that lost 10% for 90 s, and had nothing to hand to the vendor of a box that dropped 5%.
Nor could a pilot begin without customers in the overlay.

## Paths and figures

The ingress chooses the whole route, and `route_of` already put that question to a copy of the steering. So `tally trace` only adds ports, and sends no packet. For 100 flows over three equal paths it agrees with captures.
It finds the ingress by asking where traffic *for* the source leaves. Certificates alone would miss every source that BGP brings.

Delay, jitter and loss come from the counter in every datagram, and the times that neighbours exchange once a second. That is two additions for each datagram, and no datagram more.

| to find an idle link that loses 10% | cost | result |
|---|---|---|
| probes on every link | 18,000 directions at one a second, and 12 µs at each end, are 0.4 of a core for Harrowgate | not built: that adds only a quarter to the hellos |
| a lower threshold for a suspect wire | sound wires that lose 1% in bursts would be probed at 333 a second | not built |
| **count the hellos** | none | over 5% of three minutes in 200 draws of 200, even at the rarest hellos; and under it for 1% |

A wrong guess: that the router could not find such a link at all. With the usual hellos its cumulative sum does, in 200 draws of 200 within 270 s. The tester had waited 90 s, and no figure showed meanwhile.

## Probes

| choice | lost | why |
|---|---|---|
| Datagrams beside the session | sealed ones within it | Their loss would have made a link `lossy` for a DSCP or path that it does not use, and their reordering would have fed its silence timers |
| Counts in small pieces, from any port | the control stream | A box that drops all, or all large datagrams, takes the link down if its one port crosses that box: just when the counts are wanted |
| The receiver gives a ticket for each round | rounds by the clock | A restart, a replay or a wrong clock would have looked like loss. With a ticket it makes the round void |
| A bit for each missing probe | a count for each port, size and DSCP | 1,792 counts a round. A round takes about 700 bytes, and the receiver needs to know no plan |
| Only the sender raises the alarm | both ends | The paths are the sender's word. A liar could have had its neighbour name any address |
| The host runs it beside the `Router` | a part of the `Router` | The simulator and the lab have no boxes, and so pay nothing: they do not even advertise the feature. It is still free of I/O, and has a rig of its own |

The tags are under a static key. They hide nothing, and the counts are signed, so they need no forward secrecy.

### Naming the hops

A set of hops, each perhaps with a size or DSCP, is scored by the log-likelihood that it gains over one rate for all, less 8 for each hop and 3 for each filter. It needs 6. Any hop that scores within 6 in a member's place is named beside it.
So a box on a quarter of the paths is named after about 10 lost probes, and one on half of them after 20. Members share one rate, or a box whose paths were traced at different times would be split up.

**A greedy search failed.** For a box with two addresses that dropped one DSCP, "all paths, that DSCP" took in the whole loss at the first step, and no hop could then be added. The alarm pointed at the ends' own wires in 15 draws of 30.
The search is now repeated with only narrower hops: 0 of 100.

**Three small probes for each large one** fit 117 a second into 1% of 50 Mbit/s, in place of 67. By itself that cut the slowest 0.5% case from 284 s (of 180 draws) to 213 s (of 600).

Seconds until the alarm names just the smallest set, on the rig of `tests/core/probed_way.h`. It has two stages, four paths, 50 Mbit/s, and one ICMP answer a second from each box. Each cell is the median and the worst of 100 draws.

| one box drops | four paths apart | two boxes by two |
|---|---|---|
| 0.5% | 73, 166 | 99, 157 |
| 0.5%, from before the paths are traced | 81, 172 | 112, 172 |
| 0.5%, and every box 0.01% | 93, 213 | 113, 213 |
| large datagrams | 28, 33 | 28, 34 |
| one DSCP | 29, 36 | 29, 34 |

In none of these 1,000 did an alarm name hops without the box. On real routers and Linux boxes with their usual ICMP limits, one run each:

| | named after | the box dropped | the probes counted |
|---|---|---|---|
| 0.5%, 50 Mbit/s | 79 s | 31, the link's own datagrams and the traces among them | 28 |
| 0.5%, IPv6, 200 a second | 39 s | 32 | 31 |
| large datagrams | 29 s | 462 | 462 |
| EF, with TUN devices and three threads | 29 s | 233 | 233 |

All hosts of one kernel hash flows alike, so the first rig had two paths where it meant four. The alarm rightly said "A or B".

## Costs

From a NOC, with all routers on four cores of a busy host; the worst of three runs. 640 routers were not tried.

| | 10 routers | 160 |
|---|---|---|
| `tally trace` | 0.07 s | 0.63 s |
| `tally show links` | 0.08 s | 0.79 s |
| `tally evidence export a b`, of under a minute | 0.06 s | 0.65 s |

A link at 200 probes a second costs each end about 1.5% of a core: 2.6 and 2.8% in all, against 1.2 and 1.3% for two routers of the same mesh without one.
Harrowgate sends no probe. What its links' figures cost was not timed.

## What is left

- Boxes that balance by packet, or answer from changing addresses, keep every path unknown. The alarm then names no hop.
- A port that leaves its path and returns between two traces is not seen to have moved. Nor is one that moves to a silent box which drops everything. See [the bug](../bugs/fixed/probes-name-a-hop-that-was-left.md), whose fix also changed the times above.
- Rounds are pushed out by age alone, so a case must be exported within about ten days. The folder of a removed neighbour stays.
- At one router, `tally trace` lacks the figures of distant links. A signed query along the path could fetch them.
- Nobody but its author has tried to break it.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `paths.md`, "A flow's path, and how links fare":**

| exit status | means |
|---|---|
| 1 | the ingress has no route for the flow |
| 3 | the ingress, or a router on the path, was not heard. So on a router itself you get the path of the flows that enter there, and only some figures. [A NOC](../../docs/operate/monitoring.md#a-noc-without-ssh) gets all |

**From `probes.md`, "The alarm":**

| it says | which means |
|---|---|
| At A: … At B: … | It takes both to explain the loss. They may be two links of one box |
| At A or B | Either would do: the same probes cross both, or too few have been lost to tell |
| probes of 1472 bytes or more; with DSCP 26 | Only those are lost |
| silent hop 2 | The second box does not answer with ICMP |
| either end's own wire | The fault may lie before the first hop, or after the last |
| No hop stands out | All paths lose alike, or are not traced yet. Where boxes answer once a second, that takes about a minute |
