# Harrowgate on one machine

640 processes on 32 cores. `scripts/bench harrowgate [--pps 10000]` repeats it, in about 105 s a seed.

One machine carries the full 20,000 packets/s a router with about a tenth to spare. Two seeds of three meet every limit,
and the third misses the rate: [the figures](../runs/earlier-results/harrowgate-lab.md).

## The bottlenecks, as they were found

Unless it says EPYC, a figure is from a 32-core Xeon that was shared with compilers, and from one run.

1. **It never converged.** Three minutes, with about 3,000 link failures every 10 s. The lab was getting 42% of the
   machine, and one in 20 of a core is too little to answer in 250 ms. Each false failure is two advertisements that 640
   routers verify, which causes the next. The lab's own test for convergence, which counted 9,000 links in every router
   every 50 ms, was in the profile too. With that slowed, and the CPU to itself: 12.2 s.
2. **It collapsed at the first packet.** Each ingress made up to 319 key exchanges in one turn. They are now made ahead,
   four at a time.
3. **A turn costs more than its packets.** At 5,000 packets/s the mesh took 13.9 cores and at 10,000 only 17.9, so
   about 10 cores go on waking up. No function has over 8% of the profile: 20 routers share a core, and each turn begins
   with cold caches. Huge pages for the heap made it 16.4. See also [batching.md](../decisions/batching.md).
4. **At 20,000 it collapsed again**, with 4,460 false link failures in 12 s. From eight routers a core on, the lab now
   lengthens the dead time, to 800 ms here. So a crash costs more in such a lab than it would in a real network.
5. **That was not enough: the hubs starved.** The busiest router needs half a core, and a saturated scheduler gives it
   a twentieth. Sockets overflowed, repair failed, links were called `lossy`, and then path searches took 16% of the
   CPU. Routers are now niced by their expected load. The next run, on the EPYC, held.
6. **The cold start is signatures.** libsodium was nearly half of the routers' time. Every advertisement is verified 640
   times, and each router sent several: an empty one, and then one whenever more links had come up. Spacing them ever
   wider did not help measurably. Now a router with many links sends no empty one, and waits while links keep coming up.
   EPYC: 18.5 to 26.3 s before, 11.9 to 15.8 s after (six runs each, on two machines that forwarded equally fast).
7. **What is left is not CPU.** Streams that were moved off an attacker lose 20 to 56% on full detours. We suspect that the
   new flows of many ingresses, each within its share, use up a queue's headroom. Our one trial of a separate headroom
   for ongoing flows collapsed on a busy machine and told us nothing.

## Making some slack

The busiest second took over 31 of the 32 cores, and [overload fed itself](overload.md). Gains in CPU for a packet and
hop are from labs of 96 routers that ran side by side on the same cores, since one after the other they differ by a third.

| | gain | |
|---|---|---|
| a datagram takes all that falls due before the next poll, not 5 ms of it | 9% | 6% over merging due datagrams afterwards |
| a backlog must reach two batches before frames are copied into the fair lines | 6% | |
| fewer cache misses in the log, the keyring and the lab's traffic | 3% | |
| link-time optimisation | 3% | left out: every test program would pay for it when linking |
| datagrams of 7,700 bytes, for which the kernel clears 8 kB and not 16 | 2% | left out |
| datagrams of 15,900 bytes | 7% | left out: no real network carries them |
| prefetching the flow filter's slot, or the next frame of a line | none | |

The fair lines came meanwhile and cost some of that, so Harrowgate went only from 2.45 to 2.26 µs. What is left is flat:
a third is the kernel, at a million datagrams a second, and a fifth is GHASH.

Routers are now niced only when the traffic starts, since in a cold start all have the same work: it takes 7.7 to 9.1 s,
where it took 9 to 21. Small edge routers get the least, as only ingresses can shed load.

## Memory

Over 11 minutes Harrowgate's busiest router grew from 178 to 228 MB. In a lab of 64 routers at 40,000 packets/s, a hub's
heap grew from 98 to 125 MB in 200 s while 79 to 86 were in use. The log's pages were vectors, each reserved to a size
of its own. In blocks of one size, the same hub's heap went from 85 to 94 MB, with 76 to 83 in use. Harrowgate
then [stayed flat for 30 minutes](../runs/earlier-results/memory.md).

## What control is made of

Control hardly depends on the rate, so at 10,000 packets/s a router its share nearly doubles. Counted in the simulator,
with seed 8 and the lab's pace, it was 0.64% of the data:

| | MB in 75 s | |
|---|---|---|
| clean reports | 362 | 32 bytes for each link of each route, every 3 s; 12 are the route |
| reports with notes | 327 | 57 bytes each |
| verdicts and traces | 121 | each of 20 records crosses most links in both directions |
| copies for cross-examination | 51 | |
| hellos, bare receipts, and datagrams for reports alone | 142 | |

Two thirds are reports, and how often those come is how soon a black hole is noticed. So only their size was open.
A note's tag went from 8 bytes to 4 (f41c3d0), which is safe because a wrong guess spends the report. On one machine the
shares are then **0.611%**, 0.496% and 0.483% for seeds 8, 9 and 10, against a limit of 0.5%; a later commit gave **0.605%**, **0.530%**
and 0.493%. Seed 8 needs a fifth less.
By arithmetic, ids packed into 10 bits would save 8%, and leaving the run out of clean reports 5%; naming a verdict
before sending it would save 10%, and add a round trip to each hop of an exclusion. We built none of them.

## Why seed 8 loses a tenth

Its five attackers carried 22% of all packets, and links are sized to the load that they had before. Shortest paths
without the five put 775 links over capacity, by up to 15 times. One edge router is left with less than it offers, which
costs 1.4% of all packets under any routing. A central fluid optimiser, which is a heuristic and no bound, loses 6.7%
while the five are out. We lose 11 to 14%, and **still 10.6% after 30 minutes**: an ingress knows only what its own packets
met, and goes on moving lanes between links that are all nearly full.

We tried 39 other settings of the balancer in the simulator (half the rate, 55 s): its steps, the costs of hops and thin
links, how long it remembers, the order of its lanes, and moving by lot. The loss was 9.0% as it stands, and from 8.5% to
10.1% with those. Gentler settings and shorter detours lost least, but also forwarded up to 1.2% fewer packets a router,
since that figure counts hops. None was kept. Doing better needs routers to say where there is room, and to be believed.

With CPU to spare, that still forwards enough: 19,308 packets/s in the simulator, and 19,348 on 16 machines. On one
machine another 2 to 6% go because all 32 cores are busy, so that routers shed and queue more. The profile of those
seconds is flat: a third is the kernel, 17% GHASH and GMAC, and no other function has 3%.

## On sixteen machines

Sixteen virtual machines of 8 cores, 40 routers each, joined by tunnels (commit 81d71c2). At 20,000 packets/s the
machines were saturated: within 3 s links were being called `lossy`, in the end about 1,900 of them. At 4,000, one
machine and its 40 routers lost power 19 s in, during two attacks:

| wrongly blamed or `lossy` | epochs in dispute | slowest bypass | slowest exclusion | longest gap in a stream |
|---|---|---|---|---|
| 0 | 0 | 1.16 s | 1.09 s | 0.58 s |

One of the four attacks was never named. Its victim's report was lost with the machine, so the ingress never examined
the suspect. A failed link no longer explains a loss on a route that is accused; [later runs](growth.md#a-machine-lost-during-an-attack)
found a second cause, and reached the full rate.

## Wrong guesses

- That the kernel's UDP path would be the limit. On the EPYC the two largest entries were GHASH and GMAC,
  17% together; copying to and from sockets was 5%.
- That leaving out the empty advertisement was free for every router. In a small mesh it lets certificates travel while
  the links come up, and without it the start took 0.1 s longer.
