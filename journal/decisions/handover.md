# One rule for every change of way

**The problem.** [Resends](repeats.md) covered two changes of way: on to a backup, and back after a stall. Testers found loss or reordering at nearly every other one:
from the backup to the new route, when a link returns, at a drain, and when a link fails before it is found silent.

| option | why not, or why |
|---|---|
| the egress holds the new way's packets until the old way's have come | No burst on the links. But it needs a new message, memory that an ingress can fill, and a timeout for each last packet that is lost. Not built |
| the ingress waits before it uses a quicker way | The same burst as resends, and a gap too. Not built |
| **whatever may still be under way is resent on the new way** | The egress is as it was, and one rule replaces two |

Each kept packet remembers the way by which it last left. When buckets leave a way, `forward/handover` resends what they gave it:

| the way | since |
|---|---|
| has had a notice | 20 ms before the first stranded packet, or before its flight time if that is longer. If a transit router lies beyond the silent one, at least [a flight time before that packet](../bugs/fixed/deaths-in-a-row.md) |
| has failed, with no notice yet | two dead times and a round trip ago, as the flood may outrun the notice |
| is sound | its flight time and 20 ms ago. A backup gets a queue's time more, for its own resends |

The flight time is half the quickest round trip, or else the most that the advertised delays allow. What a report has covered is left out.

## What is not resent

- Anything at a move for load, blame or suspicion.
- Anything at a change of the map, while the ingress lags or sees a storm or a shortage. It then keeps only 250 ms, as before.
- Anything at a change of the map, unless [both ways have room](../bugs/open/resends-overflow.md).
- More than the new way's queue holds, or anything on a way that reports call full.

The last was a wrong guess at first. With resends on full links, 43 of 72 runs of `AFlowWhoseTransitRouterCrashes` were silent for 500 ms, where under 36 may be. To spare only thinner ways gave 50.

## The cost

Each kept packet takes 16 bytes more, and is kept for 1.25 s in place of 0.25, within `reroute_buffer_mib`. A change of route walks the kept packets of that egress once, and sends about one flight time of its traffic twice.
The egress then makes one more lookup for each packet, until it has forgotten the resends. None of this was measured at 640 processes.

## Edited tests

| test | before | now |
|---|---|---|
| `DoesNotGoBackWhenTheRouterBehindItLosesItsLastLink` | no loss | no loss, and no return either, as resends would hide it |
| `TheRecentPackets` | asked for the last 100 ms | takes the last 100 packets, which are the same |

A second reader found both as strict as before, and so the edits to the tests of silence and overload.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `failover.md`, "What happens":**

A link whose round trip is over 10 ms takes that much longer to be silent. What was sent into the silence is not lost, since it is resent.

If the neighbour was only slow, the router takes its notices back, and the traffic returns at once. The egress delivers whichever comes first, the original or the resend, so each arrives once.
A silence is not logged, flooded or penalised, and gives no verdict. `tally show routes` does not list backups.

A flow stays in order if its change of way begins with resends of what may still be under way. On wide links with room, that holds for the return of a link, a drain and a new link too. Of several equal routes, only the flows of the failed one move.
Nothing is resent on a link that is full, beyond what its queue holds, or at a move for load or blame. For ten minutes after a drain, resends also need [room on both ways](../bugs/open/busy-ways-reorder.md), and links of 20 Mbit/s or more. An ingress that is [short of CPU](../../docs/reference/policy.md#overload) resends only for a backup.
