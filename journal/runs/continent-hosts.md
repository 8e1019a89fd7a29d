# 3,200 real routers

**The question.** Do 3,200 real routers at 20,000 packets/s meet `continent`'s limits while a machine loses power at peak?
One machine cannot say: 640 routers [already fill its 32 cores](../decisions/harrowgate-costs.md), and the simulator has no kernel, disk or scheduler.

## The size

A packet and hop costs about 2.5 µs, so 64 million a second need 160 cores. The network between the machines is the tighter bound.
It is made of tunnels that carried [190 MB/s from each machine](../replaced/growth.md#a-machine-lost-during-an-attack), and nearly every hop crosses it, as a route has one or two routers at each site.
That is about 26 GB/s, or 140 machines if the load were even. It is not: on shortest paths nine hubs would each forward over 1.1 million packets/s.
So a small trial comes first, to find what a machine of 2, 4 and 8 cores can send and to try the scripts.

Eight machines, in pairs, with datagrams of 32 kB both ways: those of 2 cores carried 123 to 149 MB/s each way, of 4 cores 150 to 299, and of 8 cores 315. Each 100 MB/s takes 0.7 of a core.
So no machine can carry a hub's 500 MB/s. At 4,000 packets/s a router, it can.

`continent` with 352 routers on those eight was far too much for them, but showed two things. Records were half of all control, as each of 450 accusations and each finding crossed every link.
And 56 routers took 18 s to start on a fresh machine of 2 cores, so second 0 must be set late.

## The runs

**The answer is no.** Even at a tenth of the rate the limits are missed, from the moment when the sites go dark. No run blamed a correct router, and none that was judged disputed an epoch.

200 virtual machines of 3 cores, at b5e901eb, with datagrams of 32 kB every 20 ms. Their speeds vary by up to a factor of 2.

**The first try never started.** `--place-by-load` put up to 32 routers on a machine, since it counts only packets. With ten routers to a core and the default dead time, those machines' links failed in the cold start.
A thousand became `unstable`, and that news kept the machines at a median load of 100% for the three minutes that we watched, with no traffic at all. Signatures took a quarter of the CPU, and walks of the map and of the excluded set much of the rest.
I first suspected the tunnels. But with every machine sending to every other, 3 of 39,800 pairs were ever silent for 0.3 s, and none for 1.5 s.

So the others had one site on each machine, and `--dead-time-ms 600`. The busiest machine can then carry 2,000 packets/s a router.
The machine that loses power has 16 routers and no end of a stream. It goes at about second 21, with the scenario's ten sites, and starts again 10 s later.
The load is measured from outside the machines, over the half minute that ends some 20 s later.

| seed | packets/s offered; forwarded | machine lost | bypassed, s | excluded, s | outage, s | lost, % | sound, but `lossy` or `unstable` | not sealing | load, %: median; busiest |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2,000; 1,651 | no | 7.6 | 23 | 8 | 25 | 243 | 7 | not read |
| 1 | 2,000; 1,869 | yes | never | never | 20 | 12 | 30 | 4 | 41; 62 |
| 2 | 2,000; 1,440 | yes | never | never | 30 | 32 | 309 | 117 | 38; 60 |
| 3 | 2,000; 1,834 | yes | never | 12 | 6 | 12 | 211 | 3 | 37; 63 |
| 1 | 20,000; 2,795 | yes | | | | 82 | 726, sound or not | | 64; 71 |
| limit | | | 2 | 5 | 1 | | 0 | 0 | |

The first four also broke promise 5. The full rate was run once and not three times: it offers the busiest tunnels several times what they carry, so it measures them and not the routers.
It was not judged either, as the check of fair shares searches the map for each ingress, and had not ended after ten minutes. Each of its 16 accusations holds an attacker.

## Where it goes wrong

The second row, for all routers together:

| seconds | cores | signature checks/s | control, MB/s | delivered, % |
|---|---|---|---|---|
| 2 to 10, at rest | 48 | 0 | 17 | 100 |
| 10 to 20, ten attacks | 57 to 128 | up to 197,000 | 45 to 292 | 99.5 |
| 22 to 24, 176 routers have gone | 286 | 1,224,000 | 803 | 40 |
| 24 to 30 | 138 to 190 | 78,000 to 247,000 | 230 to 423 | 76 |
| 34 to 42, they are back | 195 to 247 | up to 905,000 | up to 1,006 | 74 |
| 42 to 50 | 151 to 221 | 69,000 to 161,000 | 170 to 370 | 90 |

Few links failed falsely in that run. But the large ingresses went from 6% of a core to 50% and stayed there, and they are the routers that stalled and stopped sealing.
We did not profile them. Each has 1,600 egresses, so we suppose that it is path searches, and that the loss is what they shed.
The simulator holds on [the same seeds 2 and 3](../decisions/simulator-at-scale.md), at 200 packets/s and with no charge for CPU.

**To try next:** that profile, which one large ingress in the simulator can give; and a placement that counts what every router costs whatever it forwards.
