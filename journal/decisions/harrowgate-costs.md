# Where Harrowgate's CPU goes

**The problem.** The first version (bb59a2c) carried Harrowgate as 640 processes on 22 cores. Release 0.1.0 (d0ea2076) took all 32, lost a quarter of all packets, and needed ten seconds to bypass.
Every version between them was sound on small maps, and no test counted work.

**The method.** `bench/costs.py` profiles all routers for ten seconds at rest and ten at the end, and gives each symbol to a mechanism by its name (`bench/mechanisms.py`).
So an inlined function counts for its caller, and a cache miss for whoever touches the line first. A core is a virtual one.

## Beside the first version

Seed 2647, 40 s, on 32 quiet cores of an EPYC without AVX-512 (family 25), in turn. The middle run of three each.
The later code is 44137e83, which is 0.1.0 with [trains](trains.md), and it had only the cores to forward 82% at rest and 52% at the end. So compare the last row.

| paid by | cores | first, at rest | at the end | 44137e83, at rest | at the end |
|---|---|---|---|---|---|
| byte | GHASH | 6.2 | 6.0 | 3.5 | 2.4 |
| | copying | 0.7 | 0.7 | 1.4 | 1.1 |
| packet | counting for segments, and SipHash | 0.2 | 0.3 | **6.2** | 5.1 |
| | encryption | 0.2 | 0.2 | 1.4 | 1.0 |
| | parsing, forwarding and the log | 2.4 | 2.4 | 3.5 | 2.6 |
| | queues | 1.7 | 1.8 | 1.1 | 1.2 |
| | the lab's customers and wires | 0.8 | 0.9 | 0.8 | 0.7 |
| datagram | the kernel | 8.9 | 9.5 | 4.9 | 4.8 |
| | links | 1.7 | 1.9 | 1.9 | 1.7 |
| turn | waking | 0.8 | 0.9 | 0.5 | 0.8 |
| route | steering, tallies, reports and traces | 1.8 | 2.6 | 2.2 | 2.6 |
| segment | summaries, signatures and protobuf | 0.4 | 0.2 | 1.5 | **2.9** |
| | the allocator and new pages | 1.4 | 1.8 | 1.5 | 2.5 |
| | the rest | 0.9 | 0.9 | 1.1 | 2.0 |
| | ns for a packet and hop | 2,210 | 2,402 | 3,026 | 4,714 |
| | the other two runs | 2,110; 2,524 | 2,370; 2,538 | 2,869; 3,399 | 3,942; 5,747 |

The cost came from three things that the first version did not do: it counted no ordinary packet for its segments, it did not encrypt, and it held few segments.

**Much of it does not fall with the load.** Each ingress sends to all 320 egresses, so most routes see under one packet in a turn, and their state is never in a cache.
At a fifth of the load, c3b16274 still took 15.8 cores, against 28.5 (family 26, one run each).

## After this round's first changes

The same method and kind of machine, in two sittings, all runs. Every one was short of CPU. A bypass of "-" has no figure: an attacker never struck, or still did near the end of these short runs.
The later labs use offloads, and their attackers [open fewer packets](detection.md), which favours them over 0.1.0.

| | ns at rest | at the end | packets/s | bypassed, s | excluded, s | named, s | lost, % | control, % |
|---|---|---|---|---|---|---|---|---|
| bb59a2c | 2,284; 2,312; 2,285 | 2,452; 2,529; 2,577 | 18,900; 18,992; 18,414 | 1.0; -; - | 1.3; 1.4; 1.6 | 3.9; 4.7; 4.2 | | 0.36; 0.33; 0.33 |
| 9de5b1e4, beside it | 2,722; 2,922; 3,093 | 3,202; 3,815; 3,884 | 15,122; 13,599; 12,269 | 0.6; -; 0.8 | 2.4; 4.9; 3.4 | 5.0; 7.3; 6.3 | 15; 21; 24 | 0.74; 0.83; 0.87 |
| d0ea2076 | 4,536; 4,287; 4,359 | 7,345; 6,051; 7,177 | 8,419; 9,320; 8,699 | -; -; - | never | never | 43; 39; 40 | 2.4; 1.7; 1.9 |
| 8ba7112c, beside it | 3,053; 3,139; 3,239 | 3,897; 4,824; 3,796 | 12,273; 12,130; 12,620 | -; -; - | 6.0; 5.4; 2.6 | 8.9; 7.0; 4.7 | 24; 27; 24 | 0.95; 1.03; 0.81 |

So a packet and hop costs 0.72 of what it did in 0.1.0 at rest, and 0.54 after the attacks. It is still 1.28 and 1.51 times the first version's.

One whole `bench/crowded` of eb590e1d on family 26, seed 28909: every promise held, and the limits were missed. It took 27.3 cores at rest and 30.0 at the end, for 15,677 packets/s.
The attackers were bypassed in 0.85 s, excluded in 2.4 and named in 5.1. It lost 12.9%, of which 2.6 in queues; control was 0.66%; and half of one stream came out of order.

## What gained too little

Three runs each, in turn, at 14,000 packets/s on family 25, with the first of [the path's changes](packet-path.md). All were short of CPU.

| | ns for a packet and hop | |
|---|---|---|
| as built | 3,499; 3,600; 3,601 | |
| `SCHED_BATCH`, so that one router's waking does not interrupt another's turn | 3,516; 3,531; 3,605 | A third of all switches are such interruptions, so I expected more |
| link-time optimisation, no PLT, no PIE, x86-64-v2 | 3,440; 3,465; 3,614 | 2%, for a slower link and no address randomisation |
| both | 3,344; 3,409; 3,453 | |

**Shorter time slices lost.** The last routers to obey a verdict are small ones, to which the lab gives a low weight, and Linux lets those wait longest.
So I [asked for shorter slices](harrowgate-slices.patch). Two runs each of d2ce00cf, in turn, on a family 25 whose host took up to a quarter of the cores. All were far short of CPU.

| | packets/s | lost, % | a verdict reaches all, median s |
|---|---|---|---|
| as built | 8,901; 7,940 | 37; 41 | 4.9; 6.9 |
| slices in proportion to the weight | 7,653; 9,218 | 44; 37 | 7.4; 4.9 |
| slices of 0.2 ms | 6,939; 9,016 | 47; 35 | 5.6; 4.1 |
| in proportion, with half the differences of niceness | 6,542; 6,709 | 54; 54 | 9.3; 8.3 |

**Other weights only trade.** The lab favours routers that have no load to shed, and the largest. [Three other rules](harrowgate-weights.patch), two runs each on a quiet family 25, left it as it is.

| favoured | lost, % | a verdict reaches all, median s | excluded, s |
|---|---|---|---|
| as built | 21; 14 | 1.8; 2.1 | 2.7; 2.9 |
| small ingresses too | 27; 17 | 1.8; 1.6 | 2.9; 2.5 |
| all but large ingresses | 21; 24 | 1.1; 1.4 | 2.1; 4.1 |
| none | 32; 27 | 1.6; 1.4 | 4.8; 7.0 |

**A wrong measurement.** `nice` gives a lab no precedence over work in other login sessions, as Linux shares cores by session first. A run that was meant to have the machine got 18 cores, and lost 40%.

## The check in the gate

`tests/acceptance/test_work.py` counts instructions, those in the allocator, segments, control bytes and signatures in two simulated cuts.
Virtual machines have no hardware counters, so Valgrind counts the instructions. It emulates carry-less multiplication slowly: 64 routers for 30 s took over eight minutes, so that cut has 32 routers and 3 s.
It sees no cache misses and no kernel, so `bench/costs.py` is still needed before a release.
Four seeds gave 12,885 to 13,081 instructions for a packet and hop, with the simulator's own and the cold start's; 300 to 390 segments; and 16.3 to 17.5 kB/s of control.

## Edited tests

`test_agree_fails_while_a_router_is_cut_off_from_the_news` waited for the cut-off router to answer with its old set. It does so only for the quarter second until it sees its links fail, and a busy machine missed that.
Now it may also be listed as behind, it must never be among those that exclude something, and the others must have a verdict.

**A second reader** agrees that the old test was wrong, and finds its fault and timing unchanged. But the new one can pass without ever seeing two different sets, and no other test demanded those.
`test_agree_fails_and_names_a_router_that_answers_without_a_conviction` now does, with no race.

## The other scenarios, and fewer cores

640 processes of 381e6652 on family 25, one run each, judged by `scripts/check-run`. No run blamed a correct router or disputed an epoch, and **none met its file's limits.** In the two marked *, the host took three or four of the cores.

| | bypassed, s | excluded, s | named, s | outage, s | lost, % | control, % | packets/s | also |
|---|---|---|---|---|---|---|---|---|
| `harrowgate`, seed 8 | 0.44 | 0.94 | 2.7 | 2 | 26 | 0.66 | 14,572 | a stream 40% reordered |
| seed 31007 | 0.41 | 1.5 | 3.2 | 3 | 15 | 0.61 | 16,360 | 53% reordered |
| `site-lost`* | 0.32 | 1.7 | 5.0 | 5 | 41 | 1.01 | 10,805 | settled loss 6.7%; 54% reordered |
| `flood` | 0.27 | 0.49 | 2.9 | 1 | 3.0 | 0.89 | 9,260 | |
| seed 31008* | 0.19 | 1.1 | 5.9 | 2 | 9.3 | 1.06 | 8,406 | a bystander lost packets |
| `harrowgate`, seed 2647, on 12 cores | 4.6 | 8.1 | never | 21 | 69 | 2.6 | 3,933 | 79 sound things `lossy` and 60 `unstable`; 101 routers stopped sealing |

The last row is [collapse-at-640](../bugs/open/collapse-at-640.md). On this processor, what [does not fall with the load](starved-routers.md) is by itself more than 12 cores.

## The last check

Seed 2647 for 50 s on family 25, in turn, all runs. Ours is b0330eb9, whose lab uses offloads and cheaper attackers, and whose compiler was trained on a cut of this scenario.

| | cores at rest | at the end | ns at rest | at the end | packets/s | bypassed, s | excluded, s | named, s | lost, % | control, % |
|---|---|---|---|---|---|---|---|---|---|---|
| bb59a2c | 29.7; 29.9; 29.2 | 28.2; 30.7; 30.9 | 2,863; 2,391; 2,311 | 3,220; 2,557; 2,515 | 13,544; 18,574; 19,008 | 1.7; 0.8; 1.3 | 2.1; 1.4; 1.4 | 4.8; 5.2; 3.3 | | 0.43; 0.32; 0.31 |
| ours, beside it | 29.5; 30.3; 30.6 | 29.2; 29.4; 30.8 | 2,560; 2,710; 2,691 | 3,041; 3,184; 2,901 | 15,174; 14,554; 15,641 | 0.3; 0.3; 0.8 | 1.4; 1.2; 1.0 | 2.9; 3.3; **never** | 21; 24; 18 | 0.57; 0.56; 0.60 |
| d0ea2076 | 31.4; 31.2; 31.2 | 31.5; 31.2; 31.2 | 4,195; 4,152; 4,228 | 5,740; 6,340; 4,920 | 9,114; 9,412; 9,896 | never | 36; never; never | never | 39; 39; 35 | 1.65; 1.50; 1.35 |
| ours, beside it | 30.7; 30.4; 31.0 | 30.5; 29.8; 30.8 | 2,813; 2,890; 2,629 | 3,232; 3,105; 2,965 | 14,644; 14,075; 15,633 | 0.5; 0.3; 0.4 | 1.1; 1.2; 1.7 | 3.6; 2.8; 3.0 | 24; 26; 19 | 0.56; 0.55; 0.56 |

So on that host ours bypasses and excludes sooner than the first version, but carries less: a packet and hop costs 1.13 times as much at rest, and 1.19 at the end. In the first of these runs the host took about two cores.
Why one attacker was not named by the end of one run was not traced. `bench/crowded`, with seed 28816, is in [the results](../../docs/reference/results.md#harrowgate).
