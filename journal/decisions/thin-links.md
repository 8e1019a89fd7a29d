# Shunning crowds thin links

**The problem.** `excuses` failed on its own seed in two ways, at two commits a few minutes apart. Both are [mended](#what-was-chosen). The commit that redrew it was not found.

## At e94d39c4, an attacker never struck

It drops 2% of a stream of 20 packets a second, so it needs 2.5 s on average. The stream left it after 0.4 s, for a loss of 4.9% that it had suffered before the attack. That is what a router should do, and every other check held.
So whether this attack happens at all is chance, and the scenario is at fault.

## At 1291accd, 708 sound segments became `lossy`

All four attackers struck. The figures are the same with and without [the count for each claimant](claimants.md).

From second 50 on, about 300 routes moved onto each of four spare links of 326 kbit/s, such as `chi-c0` to `iad-c7`. Of those moves 78% were of buckets that had lost nothing, and [shunned](../bugs/open/congestion-excuse.md) a router in doubt.
Their packets fit, so the probes found room. From second 93 on, segments over those links were condemned as unconfirmed, and each verdict moved more routes.
That is the pattern of [lossy-hubs](../bugs/fixed/lossy-hubs.md), whose fix covers only the shunning of `congested` routers. We infer that [the summaries starved](../bugs/fixed/starved-summaries.md), but did not print their queues.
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

## What was chosen

**In a full mesh, only an ingress's own doubts move traffic that loses nothing.** Those are rationed, and differ between ingresses.
A `lossy` segment is heard by all at once, and put every route through its hubs in search of a way out. Routes still keep off the segment itself, and no unharmed bucket moves *to* its routers.

| | moves in 120 s | of those, to shun | most routes that shunned onto one link | sound, but `lossy` | `bypass_s` | `outage_s` |
|---|---|---|---|---|---|---|
| seed 4 | 90,000 | 23,000 | 89 | 0 | 2.8 | 2 |

We did not build the other idea, to count a route's summaries against a link's room. They come due 5 to 20 s after the move, when the crowd has formed, and no ingress sees the others' moves.

**The cost.** While many routers are `congested`, a thin route that has not been harmed yet stays on a router of a `lossy` segment, until it is: see [thin-route-stays](../bugs/fixed/thin-route-stays.md).

## Edited tests

`excuses` now gives its four attackers `from_first_packet: true`. Its seed, limits, traffic and times are the same, and no other scenario is redrawn.
The old test demanded that every attacker strikes, but a victim of 20 packets a second escapes a dropper of 2% for a second with a chance of two in three, and may rightly leave in that time.
The new one is stricter: each attacker harms one packet more, and `bypass_s` counts from the attack's start.

**A second reader** found seed, limits, traffic and times unchanged, and did not run it. The attack is changed, and is not only stricter: the sure first loss is also an early clue, so `bypass_s` cannot be compared with older runs.

**So `excuses` has its first attack again.** It holds with that on its seed, in the one run that was made. Another draw can still leave an attacker that never strikes. `from_first_packet` stays as an option, which no example uses.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Avoiding congested routers":**

Even without loss, a bucket leaves these routers if another way has room:

| router | for |
|---|---|
| one that is `congested` | as long as it is |
| one whose queue drove off traffic of under 100 packets a second, which is too little to show a victim, or did so by dropping the packet of a much smaller sender than the rest | 10 minutes, for that egress |
| the inner routers of a `lossy` segment, and the verdict's author, so that a false verdict wins it no traffic | as long as the verdict stands |
| a suspect that was `lossy` | a day more, for that egress, or until its pardon |

A way has room if a route probe finds no load note and no loss on its new links, and the bucket is at most 30% of each. A bucket looks every 2.5 to 10 s. An ingress spends at most 12 probes and three searches a second on this.
