# The journal

One page for each decision: the problem, what was tried, the numbers, and what we got wrong. A page's figures are from
the time of its decision; [the README](../README.md#results) has the latest. The protocol has
[a glossary](../docs/protocol.md#glossary).

| catching attackers | |
|---|---|
| [traces.md](traces.md) | Tally each route and trace one packet: the fast way to an attacker. **Start here** |
| [summaries.md](summaries.md) | Signed counts at the ends of every segment, and what they cost |
| [baseline.md](baseline.md) | The published judge, with its loss threshold, and what it gets wrong |
| [tallies.md](tallies.md) | Sequence numbers against keyed sums, full sets and sketches |
| [gaps.md](gaps.md) | Reporting a gap at once, reordering and delay as harm, and no timer for thin routes |
| [bounds.md](bounds.md) | Which way each bounded table fails, refusing bad routes, and indexing the packet log |
| [packets.md](packets.md) | Encryption without stored nonces, and 1,400 bytes on any route |
| [digest.md](digest.md) | A private fingerprint in place of SHA-256 |
| [link-repair.md](link-repair.md) | Repairing the wire's losses, against allowing for them |
| [order.md](order.md) | Keeping order on each link, against restoring it at the egress, with real TCP |
| [penalty.md](penalty.md) | One penalty for bad wires, failing links and lossy segments, and a shortage of CPU without votes |
| [epochs.md](epochs.md) | Agreement without a quorum, and its model |
| [ledger.md](ledger.md) | Slots for verdicts without blame, convictions that last, and a flooder that the mesh does not multiply |
| [imitation.md](imitation.md) | Attackers that hide in failing, full or young links |
| [attackers.md](attackers.md) | Which attackers won at first, and what changed |
| [test-bed.md](test-bed.md) | Attackers that beat the first version, checks that no longer look away, a gate without dice, and a bound on any routing |

| carrying traffic | |
|---|---|
| [steering.md](steering.md) | One loop with buckets, prices and probes in place of three controllers, and the variants that lost |
| [full-links.md](full-links.md) | Who goes first on a full link, spreading a flow over several routes, and what a stream is owed |
| [queue.md](queue.md) | What capacity counts, CoDel and ECN, and why ongoing flows lost their weight |
| [reservations.md](reservations.md) | The last free excuse, and grants that nobody signs |
| [starving-flows.md](starving-flows.md) | Seven mistakes that starved flows, which packet a queue drops, and trunk reservation |
| [congestion.md](congestion.md) | Displaced traffic, fair queues, and control bytes under loss |
| [links.md](links.md) | Liveness and flooding on 9,000 links |
| [handshake.md](handshake.md) | Noise with cookies in place of a home-made handshake, and renewing keys within a session |
| [clocks.md](clocks.md) | Whose clock gives way, and how soon a link returns |
| [forwarding.md](forwarding.md), [batching.md](batching.md) | One router on one core, and how packets share datagrams |
| [overload.md](overload.md) | Why a mesh that was short of CPU collapsed, and what broke the loops |
| [scale.md](scale.md) | 640 routers on one machine and on sixteen, bottleneck by bottleneck |
| [growth.md](growth.md) | 2,560 routers, spreading displaced traffic, and a machine lost |
| [line-rate.md](line-rate.md) | What 100 Gbit/s would need |
| [kernel-routes.md](kernel-routes.md) | Prefixes that fail over, and a full BGP table at the edge |
| [offloads.md](offloads.md) | One TCP flow, and who may drop to keep its queue short |
| [daemon.md](daemon.md) | When to wake, and what to believe of a disk |

| finding out whether it works | |
|---|---|
| [promise-audit.md](promise-audit.md) | The promises, checked from outside on real machines |
| [check-review.md](check-review.md) | Whether the checks and attack tests are still strict after their changes |
| [hostile-review.md](hostile-review.md) | Attacks designed from the protocol alone |
| [random-simulation.md](random-simulation.md), [fuzzing.md](fuzzing.md) | Random scenarios, planted bugs, and hostile bytes |
| [simulator.md](simulator.md), [lab.md](lab.md) | The two ways to run a scenario |
| [operator-view.md](operator-view.md), [incident-drill.md](incident-drill.md) | What the operator sees, and a newcomer's drill |
