# A simulator that charges real CPU time

**The problem.** [3,200 real routers](../runs/continent-hosts.md) lost 12 to 32% of their packets in a storm that the simulator came through.
Its [fixed prices](simulator-at-scale.md) cover signatures, searches, packets, datagrams and turns. All else is free, and a storm is mostly that: walks over maps, tables and queues.

**The options.** More prices would keep runs exact, but can only name costs that are known already. Real machines show everything, but take 200 of them.
So `network.measure_cpu` charges each router the CPU time of the thread that runs it. It also pays for what simulated routers share (57 µs a signature check, and a record's first reading), and 3.3 µs for the kernel's part of a datagram.
It cannot run meanwhile, so it lags and stalls. No price was tuned. The cold start has the fixed prices.

| seconds | 200 machines, 2,000 packets/s | measured, 1,000 packets/s |
|---|---|---|
| at rest: cores; control, MB/s | 48; 17 | 38; 16 |
| 22 to 24: cores; checks/s; control, MB/s | 286; 1,224,000; 803 | 308; 1,256,000; 845 |
| the return: most checks/s; most MB/s | 905,000; 1,006 | 1,383,000; 1,607 |
| delivered in 22 to 24; in 24 to 30, % | 40; 76 | 73; 95 |

That is one run of the prototype on 6ca0de75, cut to 40 s: 13 minutes on six cores, and 22 GB. It had a second patch, which spares an attacker's idle stage its notes on each transit packet. That one [came later](searches.md#the-test-beds-own-cost).
On 112 routers, real against measured: the largest ingress took 1.02 and 0.96 s of CPU, a hub 1.04 and 0.92, the median router 0.42 and 0.26.

**The cost.** No two measured runs are alike, and a busy machine's caches make routers slower. So it is a benchmark, and fault tests keep the fixed prices.
`--costs` works in both modes, and changes no event. `tests/acceptance/test_costs.py` has the tests.
