# Rails: a site's routers share its trunk

**The problem.** The links between two sites of the [large map](../runs/continent-hosts.md) differ in cost by a few percent, so shortest paths put a whole trunk on one of a site's eight core routers.
Among 3,200 routers the busiest forwards 60 times the mean, and 100 times in a blackout. In [the rig](measured-cpu.md) those routers then fill their core, and the mesh loses 40% of its packets after the sites have returned.

A trunk cannot simply be sprayed. Each flow must stay in order, and each new sequence of four routers is a segment, with counters and summaries of its own.

## The options, from routes alone

[A model](rails-model.patch) adds up the routes of all pairs of edge routers, with the scenario's Zipf traffic at 2,000 packets/s a router. It takes seconds. The patch adds one file, and applies to any commit.
*Segments* are those of three and four routers that see a packet in 10 s, for each router. *Datagrams* are a router's in a second, if a link that has packets sends one every 20 ms. Its popular routers are not the simulator's, so it gives 81 where that gives 60.

| 3,200 routers, map of seed 1 | busiest core router, against the mean | segments | datagrams | cost of a route |
|---|---|---|---|---|
| shortest paths | 81 | 82 | 163 | 931 |
| each ingress adds its own noise of up to 20 to each link's cost | 28 | **614** | 447 | 955 |
| eight noises of up to 30, which ingresses share | 35 | 195 | 362 | 962 |
| the search charges 20 for each router off the ingress's rail | 23 | 76 | 242 | 988 |
| the shortest route is moved onto a rail: the ingress's | 20 | 77 | 244 | 993 |
| the same with four rails | 32 | 51 | 168 | 993 |
| the same, only where over 100 routers lie behind | 22 | 149 | 282 | 983 |
| the rail of the ingress's site | 28 | 66 | 236 | 993 |
| a rail for each pair of ingress and egress | 18 | 114 | 290 | 993 |
| two rails for each ingress | 17 | 83 | 261 | 993 |
| **two rails, which cross where a link is missing** | 16 | 86 | 265 | 994 |
| a rail for each pair, which cross | 14 | 116 | 293 | 994 |
| one rail, but all eight for an ingress of over 1%; they cross | 14 | 79 | 248 | 993 |
| the least possible through the same sites | 12 | | | |

On the maps of seeds 2 and 3, shortest paths give 69 and 38, the charge in the search 27 and 22, one rail 18 and 20, and the chosen way 16 and 12. Crossing alone takes seed 3 from 17 to 12.

- **Noise** multiplies segments, as each ingress makes sequences of its own.
- **A charge in the search** is the least code. But one tree has one rail, so a large ingress makes a hub. And it cannot promise the same sites or as wide a link. It was built only in the model.
- **Moving the route** keeps its sites and hops, so its delay too. Costs rise by 7%, all of it the map's noise.
- **A wrong guess:** to leave the thin ends of routes alone would spare segments. It doubles them, since every place where rails merge makes eight. Scattering the detours round a missing link also adds a third.
- **All rails for large ingresses** is the best row. But it needs a threshold on the ingress's rate, and to cross that would move all its flows. Not built.

**The cost.** Six tenths more datagrams, as more links are in use. A rail is only taken where its link is as wide as the shortest route's, so a map whose links are sized to shortest paths gains nothing.
Meshes of up to 1,000 routers, which spread each egress's flows over equal routes, have no rails. So Harrowgate's routes are as they were. Rails were not tried on it.

## In the rig

`bench/continent.py 3200 SEED 2000 --measured`, cut to 18 s as in [the page before](searches.md#all-together): the sites are dark from second 7 to 13, and the figures are for seconds 7 to 18.
Each column is one run on four cores of a busy host, without the compiler's profile, and takes 20 to 30 minutes. The later ones also have [fewer records](findings-by-offers.md#offers-again).

| | seed 1: earlier | seed 1: before | seed 1: after | seed 2: after | the aim |
|---|---|---|---|---|---|
| busiest router against the mean: at rest; while dark; at the return | 60 | 61; 104; 74 | 13; 19; **51** | 17; 19; **29** | 20 |
| longest step: ten largest ingresses; ten busiest hubs, ms | 29; 55 | 52; 227 | **58; 45** | **37**; 26 | 20; 40 |
| a busy hub's CPU, s | | 3.95 in 9 s | 1.25 | 1.34 | |
| control, MB a router | 2.06 | 1.55 in 9 s | **1.39** | **1.49** | 1.3 |
| delivered in seconds 7; 8; 10, %. About 95 can be, and 97 on seed 2 | 61; 89; 93.9 | 57; 83; 95.2 | 63; 93; 94.9 | 76; 103; 96.9 | 94 in second 10 |
| in seconds 12; 15. All can be in 15 | 95.5 | 76; 60 | 95.1; 99.9 | 96.7; 100 | |
| longest from an attacker's first harm to its last; until all exclude it, s | 9.6; 10.4 | | 1.9; 3.0 | 1.6; 3.0 | 2; 5 |
| until all have convicted it, s | | | 10.1 | 12.5 | |
| a victim's outage, s | 1 | | 1 | 0 | 1 |
| sound things excluded; routers that seal nothing at the end | 0 | | 0; 0 | 0; 0 | 0; 0 |

The run *before* had the same rules as the *earlier* one, on a host that was busier, and its hubs collapsed. It was stopped in second 16, so it was not judged.
A cut run cannot meet `bypass_s` or `settled_loss`, which need 15 quiet seconds. So the row for harm is from `harm.jsonl`. **The whole scenario of 50 s was not run,** nor a third seed. Seed 2 is fresh, and no rule was changed after it.

## The attacker that took 10.4 s

That was [harm before a failure](../bugs/open/harm-before-a-failure.md): it struck as its victim's route went dark, the detour left by another first hop, and it struck again once the sites were back.
A rail does not depend on the way beyond, so the victim keeps its first hop through the blackout. Its attacker, now s132-c1, went on harming, lost the victim after 1.9 s, and was excluded everywhere after 3.0 s.
**That mends no rule.** It helps wherever the detour still passes the attacker's site, as it always does at the first hop. An attacker in a site that the detour leaves out escapes as before, and the bug's test still fails.

## What still stands in the way

[A later page](short-steps.md) takes these up.

From samples of the long steps of seed 1, taken every millisecond.

- **The return makes a hub for two seconds.** The first router of a site to come up takes all eight rails, until the others have. It lost nothing here. Routes could keep off a site while most of it is still starting.
- **The largest ingress takes 27 ms a step for three seconds.** A third of that is guided searches, and the copy tester runs meanwhile with 12,800 routers a poll. A smaller budget would slow the naming of attackers, so it was left.
  We put a sixth down to asking in each poll whether each failed route's router has crashed. That no longer walks a route or looks up links that are down; the run of seed 2 has that change, which was not measured by itself.
- **Single steps of 40 to 58 ms,** which set both figures in the table, spent 38% of their time in the kernel's clearing of fresh pages. That is the rig's one large process.
- **Eleven routers had a step of 77 to 245 ms** in second 16, over 80% of it in `ledger/naming`'s search. Convictions took up to 10 s, so accusations outlasted their gathering and were flooded one by one. Those routers are neither large ingresses nor hubs.
- **Advertisements and their offers are 0.83 of the 1.39 MB.** Each comes three times, on feeds, but the first hundred of a blackout come over half of a router's links, which is 0.08 MB more. Records are 0.27, and frames and ACKs 0.24.
  On seed 2 records are 0.40, most of them in the three seconds after the return. That was not traced.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Egress and primary route":**

There, primary routes and backups also keep to a *rail*, so that a trunk is shared by all the routers of a [site](../../docs/install/mesh-file.md). Rail n is the nth router of each site, by id, among those with a link to another site. An ingress has two rails, and the egress's id picks one.
The route passes the same sites as the shortest, in as many hops. It leaves its rail for a link that is down, has less capacity than the shortest route's, or costs more than that by over a quarter of the route's mean link; and for what is excluded, drained or suspected.
To keep traffic off a link, raise its cost by more than that, or drain it.
