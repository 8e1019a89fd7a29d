# What if

## The problem

A planner who asked whether there is room if a router is convicted had to convert the mesh file by hand, and invent the demands.
`tally whatif` should rank 640 routers in a minute, and give each link's load within 10 points of what then happens.

**The second aim is met only where no link overflows.** Where steering has to spread the load, one changed link in four to seven is further off.

## The design

Each ingress reports the rate and route of its hash buckets (`wire/traffic.proto`). Steering measures those anyway, so the question costs no packet anything.
The tool rebuilds the map, and gives every ingress the routers' own `RouteTable`, `Planner` and `Prices`. So a change of their rules changes the forecast too.
Its own are only a fluid model of the fair queue, and a loop in place of steering's timers.

| not taken | why |
|---|---|
| the simulator, fed with the live demands | 640 runs of minutes each. Not built |
| all of `Steering` in a fluid mesh, as the tests have | it cannot begin on the routes of the live mesh, and needs hundreds of steps to settle. Not built |
| the least possible loss, by a linear program | that is a bound, and not what the routers do. `bench/bound.py` has it |
| counts for each customer and egress | every packet would pay. The customers are sampled from the packets that await a report |

## Trials

`bench/whatif.py` drains random routers of a lab in turn. All ran on a host with a load of 40 to 100 on 32 cores, which upsets the measured loads too.

**The present** was right within 1 to 5 points on the 45 links that we compared, and nearly always too low: the buckets' rates lack control traffic and the datagrams' headers.

**One `Prices` for all ingresses, with the true loads,** came first. It lost. Every ingress then knew every load, and took every link for one of its own, so it chose long detours that no real one tries.
Now each knows only the routes that it uses, and learns of a detour by probing it. Both forecasts were set beside the same drains, each in a fresh lab of `room-to-spare` (122 directed links):

| drained | links missed by over 10: one `Prices` | one each | mean miss: one | one each |
|---|---|---|---|---|
| nl | 21 | 16 | 6.4 | 4.9 |
| nl, again | 23 | 17 | 7.2 | 5.3 |
| de | 22 | 22 | 7.0 | 7.2 |
| ch, where nothing overflows | 0 | 0 | 2.4 | 2.5 |

The two real drains of nl differed from each other by over 10 points on 5 links, and by 29 at worst. So no forecast can meet the aim on every link there, but ours is three times as far off as that.

Eight more drains, with the final model, one after another and 30 s apart: 79 of 575 changed links were missed by over 10, and the worst by 70. The fullest link's load was missed by 1 to 18 points, and by 1 in the one case with no room (333% for 332%).
Some of those misses are of the drain before, from which the mesh had not come to rest. The last two drains of that run are left out: a tester overloaded the host.

**A second run was worse.** Eight drains of `room-to-spare` (`--routers 8`), with only the default 15 s to settle, on three cores of a busy host: 118 of 504 changed links were missed by over 10, and the worst by 61. The fullest link's load was missed by 0 to 12 points, and by 54 in the one case with no room (178% for 232%).

That run tried the guess that the misses come from the forecast's own copy of the rule to stay, split or probe. They do not. With the routers' own rule it missed those 118, and with its copy, asked a moment later, 116.

## What is left

- **Real ingresses overshoot.** They act on loads that are seconds old, so more leaves a full link than must. It then carries 60 to 85% where we say 92 to 99%, and the detours get the rest. A model of steering's timers should mend most of that.
- A prefix on several routers keeps its egress, and a suspect of one ingress is not known.
- Rates are those of the last seconds. `--scale` stands in for a busy hour.
