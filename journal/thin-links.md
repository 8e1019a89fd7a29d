# Shunning crowds thin links

**The problem.** `excuses` failed on its own seed in two ways, at two commits a few minutes apart. Neither is mended, and the commit that redrew it was not found.

## At e94d39c4, an attacker never struck

It drops 2% of a stream of 20 packets a second, so it needs 2.5 s on average. The stream left it after 0.4 s, for a loss of 4.9% that it had suffered before the attack. That is what a router should do, and every other check held.
So whether this attack happens at all is chance, and the scenario is at fault. An attacker that always harms its victim's first packet would end that. That was not built.

## At 1291accd, 708 sound segments became `lossy`

All four attackers struck. The figures are the same with and without [the count for each claimant](claimants.md).

From second 50 on, about 300 routes moved onto each of four spare links of 326 kbit/s, such as `chi-c0` to `iad-c7`. Of those moves 78% were of buckets that had lost nothing, and [shunned](bugs/congestion-excuse.md) a router in doubt.
Their packets fit, so the probes found room. From second 93 on, segments over those links were condemned as unconfirmed, and each verdict moved more routes.
That is the pattern of [lossy-hubs](bugs/lossy-hubs.md), whose fix covers only the shunning of `congested` routers. We infer that [the summaries starved](bugs/starved-summaries.md), but did not print their queues.
We first suspected the reset of the links of `yyz-c5` at second 78. That is the usual answer to its forged certificate, and the crowd had formed before it.

## A trial, which is not in

[In a mesh of over 64 routers, a link of under 1 Mbit/s is open to only a part of the ingresses](thin-links-by-lot.patch), by lot, for buckets that have lost nothing and pass no `congested` router. One run each:

| | attackers that struck | moves in 90 s | most routes onto one thin link | sound, but `lossy` | misses |
|---|---|---|---|---|---|
| e94d39c4, seed 4 | 3 | 107,000 | 222 | 0 | an attacker never struck |
| 1291accd and the count, seed 4 | 4 | 128,000 | 374 | 708 | `honest_lossy` |
| the trial, seed 4 | 3 | 96,000 | 227 | 0 | an attacker never struck |
| the trial, seed 101 | 4 | 110,000 | 274 | 0 | `outage_s` is 4, against 3 |

It may thin the crowd, but two runs cannot tell that from a redraw, and neither holds. It also leaves some traffic with routers in doubt. `long-haul` and the recorded work hold with it.
A test of it in `FluidMesh` failed: no ingress at all took a link of 0.5 or 0.8 Mbit/s, probably as that model's headers alone leave no room there.
