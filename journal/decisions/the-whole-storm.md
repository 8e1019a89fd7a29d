# The whole storm at 3,200 routers

**The problem.** [Earlier runs](short-steps.md#every-run) in [the rig](measured-cpu.md) were cut to 18 s, and the last were not judged. The first whole one met the scenario's limits, but sent 1.68 MB of control a router, against 1.3.
Its busiest router forwarded 24 times the mean, against 20. A cut run hides both: it has fewer convicts, so a smaller backlog and fewer lost rails.

    bench/continent.py 3200 SEED 2000 --measured > c.yaml
    tally sim run c.yaml --out run --costs && bench/storm.py run

That takes nine minutes on seven cores of a Xeon, and 32 GB. The storm is seconds 21 to 40.

## Causes and changes

The three changes were measured in one run. Their gains are told apart by which routers sent what, and when.

| what was measured, on seed 2 | the change | its gain |
|---|---|---|
| Each returning core router got the whole map 27 times. Its neighbours [hold the map back](findings-by-offers.md#a-returning-router-fetches-the-ledger-once) while the first sends the ledger. It asked one of them, got nothing, and a turn later asked all. Once let go, all answered | It asks nothing of a neighbour that it keeps waiting | In the two seconds of the return, a neighbour sends 3,100 advertisements more than a far core router does, in place of 25,800: some 190 kB for the mean router. Links come up after 1.4 s, in place of 1.8 |
| A starting router says that it is drained, and lacks links. That counted as bad news, so its advertisements went over every link | A boot's first advertisement, and a drain that is known already, go on feeds | A far core router sends 15 messages for each signature that it checks in second 31, in place of 41, and 5.5 in second 32, in place of 14: some 170 kB |
| A convict's rail went whole to the router beside it, which forwarded 48,000 packets/s where its site's mean was 22,500 | The routes of a router that is avoided, or whose link is down, are scattered over its site. Those round a link that was never certified are not, as [that costs segments](rails.md#the-options-from-routes-alone) | The busiest router: 18.6 times the mean, in place of 23.7 |

The rest of the 0.49 MB is the offers and framing of those messages, and a quicker start that takes fewer advertisements.

**The costs.** If the first neighbour sends nothing, the others are asked for the map a turn (0.2 s) later. If all of a router's feeders lie, it hears of a restart up to 0.8 s late. The restarted router's neighbours still tell of their lost links at once.

**A wrong guess.** We thought that with `f` = 20 no news could make a storm, as an author's share is less than one item. A share may run into debt. But a site's routers have the same neighbours, whose shares the first two use up, so a return is rightly no storm.

**Not built.** A second try by digest for a group of offers that has changed meanwhile, which might save 40 kB. A returning router also passes the map on to the neighbours that it feeds, though they have listed it: 16 kB.

## The later delivery

After [the change before](short-steps.md#what-still-stands-in-the-way), delivery was whole a second later, and we suspected the wait for a whole site. That is not the cause. The missing packets were dropped at their ingress for want of any route, and the wait only makes a route costlier.
1,120 routers with fixed prices, three sites dark for 6 s and six attackers:

| packets without a route, % | the first second after the return | the second |
|---|---|---|
| without the wait, at 0d33c3a5 | 6.2 | 0.7 |
| with it | 6.2 | 0.8 |
| with this page's changes too | 5.5 | 0 |

The likely cause is fc1e59e5, which came between the two runs, and holds the map back behind the verdicts. It led to the 27 maps above. We did not run that commit and its parent.
At 3,200 routers the second and third seconds now lack a route for 5.6 and 2.8% of packets, in place of 6.5 and 4.1. So delivery is still whole only in the fourth.

In the last run of 1,120, the convictions fell into the second of the return, and 4.0 percent-seconds of packets were refused as barred, against 1.6 and 1.8. That was not traced. At 3,200 both versions refuse about 0.2.

## Can liars use the wait for a whole site?

A site counts as returning only while each of its links to other sites that is up has come up within 5 s, after a failure. One link between correct routers that has lasted ends that, whatever liars sign.
So they can prolong a true return to 5 s, once. They can keep a site avoided only if every way through it passes a liar anyway. The penalty is that of a doubt, so a victim still prefers such a site to a suspect.
Meshes of up to 1,000 routers, and routers without a site, never meet the rule. `rails_test.cc` plays the liars, and a map without sites. A second reader agrees.

## Every run

**The table does not hold:** each of three fresh seeds misses a row or more. So no machines were borrowed. Every promise held in every run.

2,000 packets/s, on a busy host. The changes were made on seed 2. The other seeds were drawn before that, and each ran once.
Seed 29028 ran at b65c9484, and 79950 on that without a change to the backlogs of summaries. Seed 62222 ran at 3bd4ff5f, and it alone had the compiler's profile. Only those three have the data plane's boundary.
Steps are those of the ten largest ingresses and the ten busiest hubs. Control is of the routers that stay up, and in brackets of all.

| | seed 2: before | seed 2: after | 79950 | 29028 | 62222 | the aim |
|---|---|---|---|---|---|---|
| longest step: ingress; hub, ms | 14; 16 | 12; 17 | 12; 14 | 14; 17 | **22**; 24 | 20; 40 |
| that of such an ingress which was dark, as it starts, ms | | | **80** | | **53** | 20 |
| control in the storm, MB a router | **1.68** (1.71) | 1.19 (1.24) | 1.15 (1.19) | **1.40** (1.44) | **1.36** (1.39) | 1.3 |
| bypassed; excluded, s | 1.6; 3.0 | 1.4; 3.0 | 1.8; 3.0 | **2.5**; 3.6 | **5.9**; 3.8 | 2; 5 |
| named, s | 11 | 11 | 8.0 | 8.6 | 9.9 | |
| a victim's outage, s | 1 | 1 | 1 | 1 | **2** | 1 |
| delivered 3 s after the blackout, % | 96.3 | 96.3 | **93.7** | 95.4 | 97.1 | 94 |
| of all packets, those for a dark router, % | 3.4 | 3.4 | 6.3 | 4.6 | 4.5 | |
| the busiest router in any second of traffic, against the mean | **23.7** | 18.6 | 15.6 | 16.0 | 16.5 | 20 |
| sound things excluded; routers that stop sealing | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

A second can deliver more than its share, when packets arrive that a long route held.

## What still stands in the way

- **Routes go from one dark site to the next.** On the last two seeds, four of the five attackers that harmed for over 2 s had a victim whose route crossed a dark router until 22.1 to 22.6 s. Each such victim tried three or four routes, and ended on one of 29 to 34 routers.
  With turns of 20 ms, a report then takes about a second. That also fits the outage of 2 s, which was v14's. The fifth, s189-c3, took 2.02 s on a live route, and was not traced.
- **The 5.9 s** is [harm before a failure](../bugs/open/harm-before-a-failure.md). s95-c6 harmed six packets that were bound for dark routers, and its victim left as traces went unanswered. The victim came back at 26.0 s, and left for good 1.4 s later.
- **The blackout's advertisements vary twofold:** 147 kB on seed 2, 152 on 79950, 258 on 29028 and 278 on 62222. Seeds 2 and 29028 both have 272 neighbours of dark routers, so on the latter each advertised more often.
  We suppose that idle links are found dead one by one. That is about the size of the miss in control.
- **The 93.7%** is all that could arrive, as that seed's third largest ingress is dark.
- **A starting router's long steps** come as it takes in the map and the ledger. They were not sampled.

## Harrowgate

One simulated run of each, on its own seed. Both miss the limit on control, 0.5%, which held [at 537a3897](short-forms.md#whole-runs). We did not look for the commit between.

| | control, % | bypassed; excluded; named, s | lost, % | the worst stream's settled loss, % |
|---|---|---|---|---|
| at 0d33c3a5 | **0.515** | 0.10; 0.22; 0.62 | 6.5 | 0.01 |
| with both pages' changes, before the boundary | **0.508** | 0.13; 0.20; 0.55 | 6.7 | 6.1 |

The last column has no limit. One victim lost 12 and 6% in the last two spells of 5 s, and another lost more during its attack, while a third lost less. Any change redraws such a run, and we have not shown that this is all it is.

## The real run, when the table holds

The question is whether 3,200 real routers meet `continent`'s limits at 2,000 packets/s while a machine loses power. It takes 200 machines of 3 cores, one for each site: [the busiest used 1.9 cores](../runs/continent-hosts.md#the-runs), so 2 would be full.

1. `tally lab bundle --mtu 60000 --datagram-bytes 32000 --batch-ms 20 --dead-time-ms 600`, with the 200 addresses, takes 12 s. The bundles differ only in `start`. So one, stripped to 71 MB, serves all machines by `tally lab host --index N`.
2. Give host 0 a `--not-before` some 75 s ahead, and keep `--work` and `--out` apart.
3. At second 21, cut the power of the busiest machine that is lit, has no end of a stream and cuts nobody off. Start it again 10 s later.
4. Read the load from outside at about second 45. Fetch the records, give the machines back, and `tally lab merge`.

One shared bundle was tried with two hosts on one machine, without the loss of power.
