# A burst of news that a crowded mesh did not get over

**Problem.** `flood.yaml` held in the simulator and [collapsed as 640 processes](ledger.md#what-the-flood-cost-step-by-step), with six disputed epochs.

**The loop.** The event logs show it second by second. The flooder's 32 records cost every router some 35 ms at the same moment,
and hosts that were under half busy were full. Small routers then waited half a second for a core, and their hubs logged 500
to 650 silent links in that first second, before any had earned a longer dead time. Each failure is two advertisements, and two more when the link returns. Each of those
is a signature, a path search and an emptied route cache at all 640 routers, and a message on most of 9,000 links. That kept the hosts
full, and so more links failed. Control was 17 GB in a minute.

The broken rule was that a neighbour gets longer only after it has shown itself slow. But flooded work comes to everyone at once, so a router
can know beforehand. We call that a [storm](../../docs/reference/policy.md#overload). It is weighed by the size of the mesh, so small ones never see it.

**The disputed epochs** were sealed by a few routers while records took over 3 s to cross the mesh. The first design's guard, to seal nothing soon after a
record while overloaded, had gone with its votes. It is back. It would not have been enough: several of those routers did not lag themselves. So a slow neighbour
in a storm stops sealing too. Neither is a proof, as nothing tells a router of a delay that is out of its sight.

## Runs

`flood.yaml` on eight virtual hosts of 8 cores, joined by tunnels that use those cores too. One run each, and other parts changed between them.

| | lost (limit 0.3%) | outage (0) | control (1%) | sound, but excluded (0) | disputed epochs |
|---|---|---|---|---|---|
| before | 55% | to the end | 51% | over 600 | 6 |
| in a storm: four dead times, flooding every 0.1 s, the guard on sealing | 0.91% | 2 s | 1.16% | 0 | 0 |
| and searches every 0.5 s, a route cache that fits a hub and outlasts advertisements, no record sent back | 0.43% | 0 | 1.003% | 0 | 0 |
| and one trace a second, and shedding five times as slowly (not kept) | 0.76% | 2 s | 1.47% | 11 | 0 |
| the third row again, ten minutes later in the history | 1.37% | 2 s | 1.41% | 6 | 0 |

**The collapse is gone, and the scenario still fails.** The mesh uses 19 cores at rest and 45 in the burst, and is back at 20 by the end. The dropper
was bypassed within 0.4 s and excluded within 1 s in each run, and no correct router was blamed. We dropped the fourth row as a loser, and the fifth
then showed that runs differ by as much, so it is undecided. We had guessed at the key exchanges and inventories of new sessions; the profile
of the collapse showed signatures first (22%), and it is flat otherwise. With the new cache `Topology::edge` fell from 4.3% to 0.8% of the burst.

`harrowgate.yaml` on the same hosts fails too, by far:

| | cores | lost (8%) | bypass (2 s) | excluded (2 s) | control (0.5%) | sound, but excluded | not sealing | disputed epochs |
|---|---|---|---|---|---|---|---|---|
| without storms | 52 | 70% | 12.6 s | not everywhere | 38% | 757 | 508 | 6 |
| with | 44 | 32% | 10.7 s | 12.4 s | 2.6% | 417 | 621 | 0 |

Routers lag there before any attack, with 36 cores in use, and 12% of packets overflow a queue where the scenario means 1%. Steering made 141,000 moves and half a
million segments. We have not separated what the tunnels cost from what the second design does; the first needed 28 to 30 cores of one machine.

## What is left

- **A second, slower loop.** Losses from a shortage of CPU look like congestion or delay to an ingress that keeps up. The flood made 20,000 to 40,000 moves, which
  made 165,000 to 255,000 segments, and their summaries come due together and fill the hosts again. The sound segments that became `lossy` did so then.
  Ignoring delay in a storm should cut this. We did not try it, since a hub that fails its links can keep up a storm, and an accomplice could then delay packets for ever.
- **A record costs each router about 50 kB of fresh memory**, 1.3 GB in the flood's first second. We suspect the copies of its certificates.
- **The flooder's 75 neighbours each advertise shutting it out.** a1bb066, which spreads that out, has still not been run as processes.
- **A hub that keeps up a storm** slows everyone's failover to about 1.5 s. No test plays that.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#overload) leaves out, as they stood at `010bce74`.

`tallyd` runs its timers only when its socket is empty. If emptying that takes over 0.1 s, it meanwhile answers traces, obeys and passes on blame, and sends what is queued, every 20 ms.

A router that lags says so in its datagrams, but one router's word about CPU excuses nothing. It only distrusts its own judgement: it counts no strike or failure
from a time when it lagged. A loss that the far end has counted is the exception, and so are summaries that go unanswered, if meanwhile the router has not paused for 0.1 s, shed packets or seen a storm.
Meanwhile it traces two routes a second that have had several lone losses, two that have had one, and one other in 2 s, beside the copies that a suspect loses. It cross-examines only for forgeries, for a contradiction in its own trace, or for an accusation on a route that has just had a lone loss.
It searches for paths as in a storm, looks for better routes only for buckets that lose over 5% where the load notes explain as much, shuns nothing, and closes no link for what its clock readings say. In one turn it may send 200 ms of a link's capacity, where others may send 40; but unless it is in a storm or amid stalls, not for 8 minutes after that link needed repair while it lagged. Its timeouts stop while it does not run, and its neighbours' dead times grow as they see it slow
down.

A router that keeps up counts none either while it is *amid stalls*: more than 2`f` of its neighbours, and at least three, have within 10 s answered a probe over 0.25 s late, or said for 3 s on end that they lag or have just paused.
More than `f` of those are correct, so the shortage is real, and verdicts would only condemn all ways alike. It then sends each neighbour `shortage` every 3.3 s. A router that has that word from more than `f` neighbours, and at least two, within 10 s is amid stalls too, but does not pass it on.
It remains so, as does one that lagged, through a storm that follows within 10 s, but for at most 2 minutes after it last saw either. Contradictions count as ever.

Amid stalls it traces and heeds accusations as if it lagged, except that lone losses have no ration. What a segment loses then is no debit, then or later. And until 10 s afterwards the router gives every neighbour four dead times, and resets no link for being slow or for packets that expired in a pause.

**Storms.** Every router must check each new record and advertisement. Each multiplies those that it takes in by the number of
routers, up to 640, and beyond 10,000 a second, with as many in hand, it is in a *storm* for the next 2 s. That is 16 items in a
large mesh, and 250 in one of 40. A finding of over 8 accusations counts as that many. All routers see the same news, so each knows without their word that its neighbours have work too.
How much that slows them, it measures: its *patience* is four times the longest of its own recent turns and of its neighbours' late answers to probes, with a half-life of 10 s. It has no limit while that is over 45 ms, or the router lags or is amid stalls. In a storm:

| a router | because |
|---|---|
| adds its patience to every neighbour's dead time, up to four dead times in all | each link that fails is four more advertisements for everyone |
| advertises its own bad news at most every 0.1 s, and passes others' on by feeds | each advertisement is a signature check at every router |
| lets its patience pass between path searches, up to 0.5 s, but searches at once for blame | one search serves many items |
| seals nothing if it lags, or a neighbour has lately taken 0.1 s to answer | records may be taking longer than Δ |

One author's rate cannot keep up a storm. Nor can the links of `f` routers: an advertisement is charged to its author and to the far ends of the links that it changes,
and beyond one part in `f` + 1 of that limit for each, it counts only at a router that lags or has just paused. With CPU to spare, a storm slows failover by under 0.2 s. Where routers lag, or answers are late, traffic
takes up to 1.5 s to leave a dead link. Strikes, failures and contradictions count as ever.
