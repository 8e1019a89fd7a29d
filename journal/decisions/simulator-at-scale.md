# 10,000 routers in one process, and a price for their CPU

The simulator took 30 GB and 20 CPU minutes for 2,560 idle routers, and could not judge that run. The aim was `bench/continent.py 3200` in 12 GB and
five minutes on 32 cores, and 10,000 routers in 100 GB. They now take 11.5 to 11.9 GB and under two minutes, and 57 GB and seven minutes:
[the table](../runs/earlier-results/continent.md), measured at 619c20f0. One seed of three [misses the scenario's limits](../bugs/open/harm-before-a-failure.md).

## Memory

We guessed that the maps were the problem. They were only at the largest sizes: 352 routers already took 4.1 GB, and 640 took 8.4. The figures below are from
jemalloc's sampling profiler, by the line that allocates. heaptrack was too slow to finish. Every change but those marked "simulator" also shrinks a real router.

| what | before | change | after |
|---|---|---|---|
| the map | 1.2 kB for each pair of routers: 12 GB at 3,200 (calculated) | An edge has no times, and 16 bytes. Only a link that has changed since its certificates came has an entry for them. Nodes are copied on write, and the simulator keeps equal ones once | 0.9 GB |
| the route filter's history | up to 200 copies of the excluded set: 5.5 GB at 3,200 | a period for each blame | not measured apart |
| records | 1,340 MB at 352: a finding holds 42 certificates, twice | Copies share message and grounds. The simulator reads each record once | 165 MB at 1,280 |
| disks | 515 MB at 352 | simulator: equal values once | under 25 MB at 1,280 |
| the pool of buffers | 530 MB at 352: a control chunk took a small one, and gave back a large one | It takes the right size. That left 880 MB at 1,280, so what a second has not needed is freed | under 110 MB at 3,200, at rest |
| the wires' trays | 320 MB at 352 | simulator: a tray does not keep its largest burst | 37 MB at 1,280 |
| pair keys | 3.5 kB for each egress | The summaries' key is expanded on demand, and a cipher that is idle for 2 s is freed | 0.4 kB |
| buckets | 2.4 kB for each egress, and one bucket for every other router | None before the first packet. Beyond 1,000 routers, equal routes are chosen by egress, so one bucket will do | 176 MB at 3,200 |
| certificates shown in a session | 800 MB at 3,200, after 160 restarts | a router's sessions pool them | not measured apart |
| events | 110 MB at 1,280 | simulator: equal ones once, until the routers are freed | not measured apart |

Only the choice among equal routes changes what routers do. For the rest we compared records: `continent 352` after the maps, and after records, keys and buckets;
four or five small scenarios after the maps and after the route filter; and a cut of 112 routers after the pool of certificates and the last change to the sharing of nodes.

**No news travels by sharing.** A router hands in what it has worked out itself, and gets back something equal. One map for all, with a difference for each
router, would have been smaller, but a mistake in it would tell routers what they had not heard.

**When to share a node.** At first every 200 ms, whatever its state. In a cold start most nodes then still lack neighbours, so each was unique, and was copied again at
the next advertisement. Now every 20 ms, and only complete nodes. A start of 1,280 routers and a crash took 2.9 GB, and then 2.0; those two programs also differ in other changes.

What is left, at 3,200: about 0.5 GB each for pair keys, steering's destinations and the census, and 0.4 each for sessions and links' times.

## Time

- The checks and the page took 63 s at 1,280, on one busy thread. The checks worked out fair shares for any lossy spell, though only four in a row break a promise;
  and they read every event for each attacker. With that mended, and the routers' files read and written in parallel, all that follows the last packet takes 12 s at 3,200 on a quiet machine.
- Reading each record once and mimalloc together took `continent 352` from 283 to 210 s of CPU.
- The profile at 3,200 is flat: path searches 7%, polling idle links about 13%, and nothing else over 3%. Not tried: skipping idle routers' ticks.

## Charging CPU

`network.cores_per_router` adds [prices](../../testbed/README.md#cpu-in-the-simulator) for packets, datagrams and turns. They are chosen to give the 2.3 to 2.6 µs for a packet and hop
that 640 processes take. It is off by default, as it would redraw every scenario, and most are about something else.

On a ring of 16 routers with four links each, 20 ms turns and 0.05 cores a router, which carry about 19,000 packets/s:

| packets/s offered | each router has just its part | busy routers get what others leave |
|---|---|---|
| 20,000 | 55% lost, 30 link failures | 7% lost, none |
| 25,000 | 60% lost, 26 | 21% lost, none |
| 40,000 | 81% lost, 62 | 48% lost, 26 |

The first was built first, and lost: traffic is uneven, so the busiest router is overloaded while the machine is idle. The second also drops the customers' backlog
beyond 100 ms, as the lab does. It sets one speed for all from the last tick's use, so that routers still run in parallel.

The same ring as 16 processes on one core of a busy machine, against 0.0625 cores a router, one run each:

| packets/s offered | µs a packet and hop: lab, simulator | lost: lab, simulator | named after, s |
|---|---|---|---|
| 10,000 | 2.3, 2.7 | 0.1%, 0.3% | 0.6, 0.8 |
| 30,000 | 1.5, 2.6 | 0.1%, 17% | 1.1, 1.4 |

So the prices are too high for a small mesh with warm caches. And control messages cost only their datagrams, signatures and searches, which is too little.

**What it found.** At 25,000 packets/s, six seeds of nine name the attacker and give nothing sound a verdict. The test's seed, 1, is among them. The other three call one to three sound
links or segments `lossy` or `unstable`, and one of those does not name the attacker everywhere in 22 s. At 40,000 all five seeds give such verdicts, and two do not name it.
No correct router was blamed. That is [collapse-at-640](../bugs/open/collapse-at-640.md): with four links and `f` = 2, no router can see more than 2`f` neighbours lag. It now has a test that repeats exactly.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `ASession.OpensWithAnInventoryThatFitsAMessageHoweverMuchIsReplaced` | `replaced.message.Clear()` | `replaced.message = {}` | the same empty message |
| one expression in `tests/hostile/ledger_cost_test.cc` | `message.ByteSizeLong()` | `message->ByteSizeLong()` | the same figure |

**A second reader** agrees, and read the changes to `testbed/checks` too. They skip work and keep results, and give the same verdicts.
