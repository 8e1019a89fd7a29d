# What breaks only in a large mesh

Causes were found with counters that were patched in for the purpose. Times on virtual machines vary by up to half.

## Twenty sound links called `lossy` at 2,560 routers

The run was repeated at its commit (a58ab6d) until its first six such verdicts, where the machine's memory ended.

| each second | at 8 s | at 16 s | at 20 s | at 24 s |
|---|---|---|---|---|
| reports dropped by full queues | 316 | 1,030 | 987 | 1,354 |
| traces begun | 36 | 841 | 1,474 | 1,276 |
| polls in which a link's work budget held back a message | 0 | 38 | 617 | 960 |
| traces that ended "unanswered" | 0 | 0 | 7 | 95 |

Each lost report began a trace of a packet that had in fact arrived. Every router on a trace verifies all the statements
that come back, about 20 here, and that was charged to the link they came by: 1,000 a second, to bound a flooder. A
correct link that relays for hundreds of askers ran out, its answers waited, and it looked silent. Our guess had been
right about the budget, and wrong about where the traces came from: not from lost packets.

Work on a trace is now charged to its asker alone, who had a budget already. Raising the link's budget would only have
moved the limit, and given flooders more. Verifying only the nearest statements would let an attacker choose whom the
asker suspects. Eighty routers at the ends of a slow line reproduce it (`ManyAskers`): 5 lossy links before, none after.
The fair queue, which came separately, dropped no report in the last second of the same benchmark.

What is left: nothing bounds the sum of all askers' traces but the processor.

## Control bytes

At 2,560 routers control is now about 6.3% of the data, and over nine tenths of that is reports. A route that carries
anything is reported on every 3 s. There are 1.6 million routes and 370,000 packets a second, so a report covers 3
packets, and crosses 14 links with about 55 bytes. So the share is a matter of packets for each route:

| routers | packets/s a router | interval | control |
|---|---|---|---|
| 640 | 2,000 | 3 s | 2.5% |
| 640 | 2,000 | 10 s | 1.6% |
| 640 | 20,000 | 3 s | 0.40% |

It is mostly the benchmark's light load, then, but not only: routes grow as the square of the routers, and traffic does
not. We did not run 2,560 routers at the full rate, and do not expect 0.5% there. Of the earlier 12%, the rest went with
the storm of traces and with sending reports in datagrams that leave anyway. Dropping the part of its route that a report
has passed would save about a quarter; it was not built.

## Harrowgate's seed 8 forwarded too little

The traffic is not at fault: before the attacks the routers forward 19,800 packets/s each. The five convictions then
displace 18% of all traffic onto links that were sized without it, and 13 to 16% was lost for the rest of the run.
A linear program shows that at least 3.1% must be, as some edge routers lose their only wide uplink. A central planner
in a fluid model came to 6.4%. The route watch was too slow: one search for each move, and eight moves a second.

| simulator, seed 8, the whole run | lost in queues | packets/s a router (19,000 asked) |
|---|---|---|
| the route watch alone | 11.1% | 18,130 |
| with four times the searches, scattered, and cheaper hops | 10.1% | 18,440 |
| a balancer: one search moves many routes, a little onto each link | 10.3% | 18,792 |
| which also prefers wide links | **12.5%** | 19,079 |
| **and is told of swamped links** | 9.8% | 19,241 |

The fourth row passes the check and is worse: longer routes count as more packets forwarded. A fair queue drops nothing
of a small ingress, so small ones moved onto full links for free, at the cost of large ones. Hence a router now says in
passing reports that its link is swamped, and an ingress counts such a link as losing 30%.

The gain is modest, and **most of the rise in packets/s is still longer routes**. The constants were chosen on this seed.
On what they were not chosen on, with the balancer off and on:

| lost in queues | off | on |
|---|---|---|
| Harrowgate, seeds 9 and 10 | 3.8%, 3.5% | 3.1%, 3.5% |
| `one-customer`, three seeds | 33, 40, 31% | 32, 38, 30% |
| `cascade`, three seeds | 16.2, 15.6, 17.6% | 16.1, 15.6, 17.4% |
| `honest-storm`, one seed | 14.4% | **15.0%** |
| 30 routers, one swamped hub and three idle ones | 46% | 11% |

It moves only new flows. Where most packets are of ongoing flows it does little. The losers were never committed.

## A machine lost during an attack

[The figures](../runs/earlier-results/harrowgate-hosts.md). The network between the machines carried 190 MB/s from each. In the
topology's order the busiest of 16 hosts would send 530; `--place-by-load` anneals that to 165, so the full rate now fits.
Its first version kept every host under its share of the work at every step, and got stuck on six routers.

What the runs found:

- **An attacker was never named.** The loss of the machine opened four examinations of thin routes at its victim's ingress,
  which allows four. Examinations now have weights, and a contradiction displaces an excuse.
- **A dead neighbour was called `lossy`**, by a router whose own stalls had kept the link up for 3 s. Such a link is now closed.
- **A router with one neighbour left** could not hear of the overload from more than `f`, and called that link `lossy`.
- **14,000 routes were left** for links that failed falsely in the overload, at a search each.

Not mended: when 40 to 90 routers die, hundreds of advertisements are verified by each of the others. With 5 to 16 routers to
a core that takes the machines for seconds, and traces wait behind it for up to 5 s. Links then fail falsely, and with 8
hosts or fewer a few are called `lossy`.
