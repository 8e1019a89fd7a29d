# Leaving a silent link before it is down

**The problem.** A tester killed a transit router under TCP. With the default dead time of 250 ms the flow just missed its first retransmission, and stalled for 0.66 s. Under FRR with BFD at 3 x 50 ms it stalled for 0.16 s.
The target was half of FRR's gap, with no false failure in ten minutes of load.

## The options

| option | gap | why not, or why |
|---|---|---|
| a dead time of 100 ms | 110 ms, by that tester. At `0daaeda`, 69 to 104 packets of 1,000 a second | It misses the target. And a false failure is dear: a flood, a search at every router, lost packets, and `unstable` the second time |
| the router before the link sends packets round it, as in IP fast reroute | not built | The route is in the stamp, and leaving it is what we convict routers for |
| flood the hint | not built | Every stall would cost every router, and a liar could move traffic that never crosses it |
| **tell the ingresses whose packets wait there** | **43 ms** | It costs only the routes that are caught. A notice retraces its route, so it needs no signature |
| also send again what had no receipt | not built | A neighbour that was only slow delivers the first copy too, and no packet may arrive twice |
| keep a backup ready for every route | not built | One search at the notice serves all egresses, and takes 0.16 ms at 640 routers |

[The protocol](../../docs/reference/protocol.md#fast-reroute) has the rules. The backup lies over steering's choice and is not part of it, so a false notice leaves no state there.

## Figures

[Beside FRR](../runs/earlier-results/failover.md): 43 ms against 129 for UDP, and 45 against 269 for TCP. FRR's TCP figure is worse than the tester's, and its UDP figure a little better.
Our TCP flow seems to fill its window within a gap of some 70 ms, and then waits for its timer. One of our own 36 trials did so too, and took 271 ms.

| run | silences | of them, links that then failed | backups taken | moves by steering |
|---|---|---|---|---|
| six routers at 300 Mbit/s for ten minutes, two busy cores | 1 | 0 | 1 | |
| `site-lost`, 640 routers, simulated | 553 | 553 | 35,683 | 283,103 |
| a cut of it, 160 routers, simulated in turns of 20 ms | 369 | 369 | 13,570 | 57,018 |
| a cut of it, 64 processes on three cores, often lagging | 278 | 126 | 2,568 | 25,340 |
| a cut of `harrowgate`, likewise, 40 s with no crash | 223 | 18 | 826 | 7,120 |

The third column is the count of link failures, which we did not match one by one. So routers that are short of CPU do raise false alarms, and backups then add about a tenth to the changes of route.
We did not measure what that costs in segments.

**Idle links** cost what they did. A probe goes only when a receipt is overdue: 0.6 a second for each router of `site-lost`. The quicker receipts need six datagrams within 50 ms, which turns of 20 ms seldom make.
Of Harrowgate's 915,000 datagrams a second, 12,000 were hellos and 24,000 bare receipts, so we left both timers alone.

## What we got wrong

- **A hello is no answer.** It looks like the answer to a probe, and still comes over a link that is cut one way. It ended the silence and called the traffic back: 675 packets were lost, and not 80. Now only a new receipt ends a silence, and it takes two empty answers to avert one.
- **The last receipt before a cut seemed late**, since it covered too few datagrams for the quick rule. The margin then grew just when it was needed. The sender now reckons by the datagrams that the receipt covers.
- **Eight datagrams for a quick receipt** gave 85 ms in the simulator, whose routers send every 5 ms. Six are enough for a third of the dead time.
- **A dead egress was sought on six of its links.** Two silent links to it now end the search. We noticed because `AnEgressThatRestarts` refused 51 packets, where it allows 50; it now refuses 7. We did not find the whole cause of the 51, and two of its other cases stand at exactly 50.
- **Backups overflowed thin links.** `rolling-upgrade.yaml` allows eight `congested` routers, and had nine: packets that used to die in the silence now filled queues. So a thinner backup waits 250 ms.
  That gives up most of the gain where capacities are uneven, as on Harrowgate. The other figures of this page are from before this rule.

  | `rolling-upgrade` | seeds over the limit | lost |
  |---|---|---|
  | before fast reroute, at `49e6409a` | 2 of 8 | 2.20% |
  | no backups | 0 of 8 | 2.19% |
  | no thinner backup that still needs the silent router | 7 of 10 | 2.09% |
  | a backup of under half the capacity waits | 4 of 7 | 2.14% |
  | **any thinner backup waits** | 0 of 7 | 2.17% |

## Three sites lost

`site-lost.yaml` in the simulator, at full size and rate, on its own seed, at `6d53d5e5`:

| | bypassed; excluded; named, s | outage, s | control | verdicts on what is sound | packets/s a router | settled loss |
|---|---|---|---|---|---|---|
| measured | 0.2; 0.19; 0.74 | 0 | 0.95% | none but `congested` | 18,926 | **26%** |
| limit | 3; 3; 10 | 2 | 1% | 0 | 18,000 | 5% |

The miss comes from a conviction and not from the crash: see [bunched-victim](../bugs/fixed/bunched-victim.md). A run of 38 s with its patch, and with later changes to steering, left `acme` losing about 10%. That is not traced.

On a cut of four sites as 64 processes, of which 16 die, the attackers were bypassed in 0.6 s and named in 2.2, the outage was 2 s, control was 0.5%, and nothing sound was excluded.
It missed the settled loss (19%) and the rate (13,832): its three cores were too few, and five of its 24 remaining core routers were convicted. Links took 3 to 6 s to go down there, so it is the backups that bound the outage.

At a tenth of the rate the scenario says little: links shrink with the background, and the streams no longer fit.

Each neighbour of a returning router sends it all the records that it lacks. All records together are 0.06% of the data, so we left that.

**The torn disks found a bug:** [torn-lapse](../bugs/fixed/torn-lapse.md).

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `ARouterAmidAShortage.LosesAtMostHalfASecondToACrash` | its limit of 250 packets was expected to fail | it must hold | only the mark is gone |
| `AHubWhoseLeavesAreTwiceCutOffForAThirdOfASecond.IsNotCalledUnstableThoughTheyHaveIdleLinks` | no `unstable:hub` after cuts of 0.35 s was expected to fail | it must hold | the scenario is the same, moved into a function. A new case with cuts of 0.31 s keeps the expected failure |
| `tests/fuzz/frame.cc` | read packets and reports | reads notices too | a check is added |
| `tests/acceptance/test_scenarios.py` | left out two scenarios of 640 routers | leaves out the new `site-lost` too | every file that it ran, it still runs |

**A second reader** agrees with all four: no limit, timing, workload or seed has changed. The new case did not pass before: with cuts of 0.31 s, 49e6409a calls the hub `unstable` too.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#fast-reroute) leaves out, as they stood at `010bce74`.

Its *jitter* for a link is the largest of: 10 ms; how late the link's receipts have been; its own longest turn; and, after a loss, 10 ms for each datagram lost in a row and 10 more. All but the first halve in 10 s.

The ingress then sends that route's packets on a *backup*, for four dead times or until the notice is taken back. Flows that have moved stay on it if steering gives them another route through the silent router.
The backup is the shortest route that avoids the links named by all notices in force, and the routers behind them, as far as it can. It is used only if it avoids this route's silent link, and is no riskier by verdicts, drains and the ingress's own suspects.
One that adds a link of less capacity than the silent one waits 250 ms. A notice on the backup brings another, up to six; two on links to the egress itself end the search. A route heeds three notices at once, and then one in 400 dead times.

A router that only stalled forwards its packets later. So the backup begins with [*repeats*](../../src/core/dataplane/forward/resends.h) of all that the route's flows have sent since 20 ms before the first stranded packet.
If the notice is taken back, the route gets repeats of the backup's last 100 ms. The ingress keeps its packets for 250 ms, and if it no longer has the stranded ones, the backup waits 250 ms.

Copies, markers and probes keep their routes. A notice is no excuse in a trace or an account, and a link that fails after one still counts as failing under the route's packets.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `failover.md`, "When it is slower":**

| if | then |
|---|---|
| the link's ACKs have lately been over 10 ms late, or the router's own event loop has taken that long, as with `batch_ms` or a shortage of CPU | it waits three times that long, in place of 30 ms. The figure halves every 10 s. A single stall counts for only 2 s |
| routers [stall all around](../../docs/reference/policy.md#stalls-all-around) for longer than the dead time | the link is `down` after up to twelve dead times, and that may be flooded 10 s later. Backups are used until then |
| the wire has lately lost datagrams | it waits 30 ms longer for each that was lost in a row |
| the backup adds a link of less capacity than the silent one | it is taken 250 ms later, so with the default dead time the link is down first |

| if | then |
|---|---|
| the ingress no longer has the stranded packets: they are older than four dead times and 250 ms, or more than `reroute_buffer_mib` has entered there since | likewise, as the backup could reorder flows |

A backup is not checked for room, so it may overflow for a second. Its resends come at once, and are about 70 ms of the route's traffic, or 20 ms more than its one-way delay. If further routers may have died too, up to that delay is added.

**From `failover.md`, "What a liar can do":**

Any router on a route can make up a notice. That moves only this route's packets, to a way that is no riskier, for three seconds and then 1% of the time.
Meanwhile the ingress's other backups avoid the router that it named, if they can. A notice excuses no loss. [The protocol](../../docs/reference/protocol.md#fast-reroute) and [policy](../../docs/reference/policy.md#fast-reroute) have the rules.

**From `policy.md`, "Fast reroute":**

- The ingress sends that route's packets on a backup for four dead times, or until the notice is withdrawn. Test copies and route probes keep their routes.
- The backup is the shortest route that avoids the silent links and, if it can, the routers behind them, and each site that has two of those. It must cross no more verdicts, drains or suspects.
- The ingress keeps its packets for four dead times and 250 ms, or only 250 ms in an overload, to resend what was stranded. If it no longer has those, or the backup adds a link of less capacity, it first waits 250 ms.
- Any router on a route can make a notice up. So on one route the ingress heeds a burst of three notices, and then one every 400 dead times. [Amid long stalls](../../docs/reference/policy.md#stalls-all-around) it also heeds any silence that has lasted four dead times.
