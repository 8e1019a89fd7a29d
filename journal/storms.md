# A burst of news that a crowded mesh did not get over

**Problem.** `flood.yaml` held in the simulator and [collapsed as 640 processes](ledger.md#what-the-flood-cost-step-by-step), with six disputed epochs.

**The loop.** The event logs show it second by second. The flooder's 32 records cost every router some 35 ms at the same moment,
and hosts that were under half busy were full. Small routers then waited half a second for a core, and their hubs logged 500
to 650 silent links in that first second, before any had earned a longer dead time. Each failure is two advertisements, and two more when the link returns. Each of those
is a signature, a path search and an emptied route cache at all 640 routers, and a message on most of 9,000 links. That kept the hosts
full, and so more links failed. Control was 17 GB in a minute.

The broken rule was that a neighbour gets longer only after it has shown itself slow. But flooded work comes to everyone at once, so a router
can know beforehand. We call that a [storm](../docs/protocol.md#a-shortage-of-cpu). It is weighed by the size of the mesh, so small ones never see it.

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
