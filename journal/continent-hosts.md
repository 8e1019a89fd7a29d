# 3,200 real routers

**The question.** Do 3,200 real routers at 20,000 packets/s meet `continent`'s limits while a machine loses power at peak?
One machine cannot say: 640 routers [already fill its 32 cores](harrowgate-costs.md), and the simulator has no kernel, disk or scheduler.

## The size

A packet and hop costs about 2.5 µs, so 64 million a second need 160 cores. The network between the machines is the tighter bound.
It is made of tunnels that carried [190 MB/s from each machine](growth.md#a-machine-lost-during-an-attack), and nearly every hop crosses it, as a route has one or two routers at each site.
That is about 26 GB/s, or 140 machines if the load were even. It is not: on shortest paths nine hubs would each forward over 1.1 million packets/s.
So a small trial comes first, to find what a machine of 2, 4 and 8 cores can send and to try the scripts.

Eight machines, in pairs, with datagrams of 32 kB both ways: those of 2 cores carried 123 to 149 MB/s each way, of 4 cores 150 to 299, and of 8 cores 315. Each 100 MB/s takes 0.7 of a core.
So no machine can carry a hub's 500 MB/s. At 4,000 packets/s a router, it can.

`continent` with 352 routers on those eight was far too much for them, but showed two things. Records were half of all control, as each of 450 accusations and each finding crossed every link.
And 56 routers took 18 s to start on a fresh machine of 2 cores, so second 0 must be set late.
