# Where the time goes

`bench/phases.py` plays Harrowgate as 640 processes for 28 or 30 s. Each router writes its running totals after every turn: CPU, time in the run queue, packets shed, checks, searches and writes.
All runs here were on 32 virtual cores of an EPYC of family 25, and all but two ([with all the cures](#with-all-the-cures), and [at 0.4.0](#at-040)) with a compiler profile that was out of date. They end early, so the scenario's checks were not judged.

**The aims are missed.** Exclusion should take 0.7 s and naming 2 s, with 1% shed. They take 0.8 to 1.5 s and 2.0 to 3.0 s, and 8 to 15% is shed during the attacks.

## The table

Seconds after the first harm, at dcf500b4, on seed 71103. The host took 0.2 cores. Three figures are for half, 90% and the last of the routers.

| phase | two that collude | alters | drops, and does not lie | misroutes | the limit |
|---|---|---|---|---|---|
| noticed, and traced | 0.36 | 0.15 | 0.13 | 0.18 | 0.16 |
| a verdict is on one disk | 0.42 | 0.31 | 0.17 | 0.20 | 0.20 |
| excluded | 0.50, 0.64, **1.18** | 0.39, 0.52, 0.78 | 0.28, 0.36, 0.63 | 0.29, 0.37, 0.45 | **0.30** |
| bypassed | 0.43 | 0.49 | 0.20 | 0.40 | 0.24 |
| a conviction is on one disk | 1.73 | 0.95 | 0.17 | 0.62 | 0.80 |
| named | 1.90, 2.16, **2.48** | 1.12, 1.25, 1.38 | 0.28, 0.36, 0.63 | 0.75, 0.89, 1.16 | **0.90** |

**The limit** is counted for the pair's route of seven links, with cores to spare, and the lab's turns of 20 ms. A hop takes half a turn, and the whole route's wires about 20 ms.
So one crossing takes 0.09 s. The packet goes on from the third hop (0.06), the next shows the gap, and the report returns (0.09). The trace takes four hops out (0.04), and four back before the victim leaves.
A flood takes about eight hops, each with a sync (0.10). For a conviction, copies go out (0.09), need five strikes of 2% at the 2,000 a second that the ingress's links carry (0.13), are reported (0.09), and traced there and back (0.14).
With the searches and the turns between those steps, we allow 0.56 from the bypass.

| share of a router's time | computes | sends and receives | waits for a core | sleeps: for its next turn, or the disk | cores, in all | of them, the disk's and the log's threads | shed |
|---|---|---|---|---|---|---|---|
| at rest | 3.5% | 1.0% | 13% | 82% | 29.5 | 0.3 | 0.1% |
| in the attacks, seconds 15 to 28 | 3.1% | 1.1% | 30% | 66% | 29.3 | 2.4 | 24% |
| in a flood, until 90% obey | 2.5% | 1.3% | 54% | 42% | 30.7 | 6.2 | 25% |

From a router's write until it obeys takes 22 to 39 ms at the median for eight verdicts of nine, and 72 to 184 ms at the 90th percentile. That includes its next wait for a core.

**Why the last are last.** In all nine floods the last was an edge router. It ran for 1 to 3% of that time, and was ready to run for 84% or more.
The lab favours routers without customers threefold, and the disk's threads run at the highest priority. So whatever a verdict costs the mesh is taken from the edges.
The victim's ingress is an edge too. Its examination costs it 14 ms, mostly for 64 searches. In one run that took 0.24 s, and two later turns took 0.35 and 0.26 s.

## After a verdict

The conviction of the plain dropper, after the changes below, on seed 72103. Rates are thousands a second in the whole mesh. `--steps` prints such rows, here by the 20 ms.

| ms | cores | the disk's | routers that wait for a core | shed | checks | searches | writes |
|---|---|---|---|---|---|---|---|
| -40 | 28 | 0.4 | 31 | 4% | 4.6 | 0.4 | 0.4 |
| 0 | 28 | 3.6 | 199 | 4% | 9.5 | 0.9 | 9.2 |
| 40 | 31 | 5.6 | 299 | 4% | 7.4 | 1.2 | 4.4 |
| 80 | 31 | 5.3 | 323 | 3% | 5.1 | 2.1 | 2.9 |
| 120 | 30 | 3.3 | 274 | 4% | 5.0 | 2.4 | 1.3 |
| 160 | 30 | 1.2 | 155 | 4% | 8.4 | 2.4 | 0.5 |
| 240 | 29 | 0.8 | 100 | 4% | 6.9 | 0.9 | 0.5 |

**One verdict sheds nothing.** Shedding begins when bursts follow each other for half a second, as the pair's four verdicts do.

At dcf500b4 there were three other bursts:

- **An advertisement crossed every link as each attack began:** 17,000 messages for each attacker. That was the lab's doing. Every cue that struck a router undid its drain, and since 4739ee94 an undo is always advertised.
- **Admissions ran through the mesh in waves,** a second apart, of up to 83,000 checks a second.
- **Two seconds after a verdict** the disk's threads took 3 to 7 cores again, as 640 routers each synced the same evidence file and its folder.

## What was changed

| change | by itself |
|---|---|
| The lab undoes no drain that it has not made | No advertisement in the attacks. **The lab's gain** |
| Routers that share an evidence folder leave the sync to the file's writer | Two syncs fewer for each router and verdict. Not timed alone. **The lab's gain** |
| A conviction's note goes into its commit | One commit, against two |
| SQLite's statements are compiled once. The spare copies are hashed once, and synced on a thread that stays | Not timed alone. With the two rows above, the disk's threads take 1.7 to 2.4 cores in the attacks, against 2.3. That is little: `fdatasync` is over a third of them |
| Where dense routers share cores, each writes bulk admissions at a moment of its own | Between verdicts the checks stayed under 22,000 a second by the quarter second, against up to 83,000 by the tenth. Bulk admissions spread more slowly there |
| An accused suspect gets half as many routes again, up to 2,000 copies a second, and for one second 60% of a link | See below. The copies are no more, but can overfill a busy link for that second |

**Copies.** Three links in four carry 1.5 Mbit/s, so a route has room for 140 copies a second. These are simulated, with turns of 20 ms, on the six sites of the pair's route with such links.
[The switches](where-the-time-goes-copies.patch) apply to the examiner of dcf500b4.

| | seeds | named, s: mean | worst |
|---|---|---|---|
| before | 16 | 1.85 | 2.18 |
| 60% of a link | 12 | 1.55 | 1.88 |
| and 2,000 a second | 12 | 1.58 | 2.00 |
| **and three more routes** | 12 | **1.40** | 1.74 |
| or else no quick copies for the other end of an accused link | 12 | 1.60 | 2.04 |
| 60%, and quick copies for every suspect | 12 | 1.53 | 1.86 |

As processes the pair's first conviction did not clearly come sooner, since the ingress waits for its core.

## Before and after

In turn, with the worst of the four attacks. "After" also has the cheaper hashes, forwarding, searches and floods of the same release, so it does not isolate this page's changes.

| seed | | cores taken | cores at rest | bypassed | excluded | named | a flood's last router, median | shed in the attacks | packets/s then |
|---|---|---|---|---|---|---|---|---|---|
| 72101 | dcf500b4 | 0.2 | 30.4 | 0.63 | 1.46 | 2.78 | 0.90 | 23% | 13,800 |
| | after | 0.4 | 27.0 | 0.52 | 1.54 | 2.71 | 0.70 | 15% | 15,500 |
| 72102 | dcf500b4 | 0.1 | 28.9 | 0.95 | 1.64 | 3.53 | 0.76 | 23% | 13,600 |
| | after | 0 | 27.8 | 0.54 | 0.78 | 1.97 | 0.54 | 8% | 16,900 |
| 72103 | dcf500b4 | 0 | 28.8 | 0.61 | 1.03 | 2.92 | 0.54 | 18% | 15,200 |
| | after | 0 | 27.3 | 0.65 | 0.88 | 3.00 | 0.47 | 8% | 17,200 |

**One whole run** of `bench/crowded`, at 2213fc3f on seed 9387, kept every check but the scenario's limits. It bypassed in 0.41 s, excluded in 0.81 and named in 2.23.
It missed three: 15% was lost, 16,536 packets/s were forwarded, and control took 0.53%. We did not read how much of that loss was in queues, nor what the host took.

Five other runs, of states in between, met a host that took 0.7 to 2.1 cores. They excluded in 1.2 to 2.3 s, named in 2.4 to 4.5 s, and shed 12 to 33%.

## With all the cures

One run at b9e774cb, with the compiler profile of c7c2b611, on seed 73101. The host took 0.6 cores. [Whole runs](harrowgate-with-cures.md) are on a page of their own.

| phase | the first of two that collude | the second | alters | drops, and does not lie | misroutes | the limit |
|---|---|---|---|---|---|---|
| noticed, and traced | 0.16 | 0.16 | 0.20 | 0.09 | 0.45 | 0.16 |
| a verdict is on one disk | 0.25 | 2.72 | 0.36 | 0.17 | 0.53 | 0.20 |
| excluded | 0.36, 0.54, 0.94 | 2.86, 2.95, 3.70 | 0.48, 0.59, 0.79 | 0.29, 0.40, 0.58 | 0.67, 0.84, **1.42** | **0.30** |
| bypassed | 0.33 | 0.33 | 0.49 | 0.20 | 0.54 | 0.24 |
| a conviction is on one disk | 1.71 | 9.55 | 1.32 | 0.17 | 1.08 | 0.80 |
| named | 1.89, 2.00, **2.64** | 9.71, 9.86, 10.43 | 1.53, 1.67, 1.94 | 0.29, 0.40, 0.58 | 1.28, 1.39, 1.56 | **0.90** |

The scenario's times count only the first of the pair.

| share of a router's time | computes | sends and receives | waits for a core | cores, in all | of them, the disk's and the log's threads | shed | not offered | ns a packet and hop |
|---|---|---|---|---|---|---|---|---|
| at rest | 2.8% | 1.1% | 3.8% | 25.4 | 0.5 | 0 | 0.1% | 1,995 |
| in the attacks | 2.9% | 1.2% | 28% | 28.5 | 2.2 | 19% | 7% | 3,033 |
| in a flood, until 90% obey | 2.6% | 1.4% | 54% | 30.4 | 5.1 | 21% | 16% | 4,243 |

**The rest is cheaper, and the floods are as they were.** In all ten the last router was an edge, which ran for 1 to 4% of the time. In nine it was ready to run for 78% or more.
Nine routers in ten obey within 0.23 to 0.48 s, and the last within 0.42 to 1.13. The pair's first conviction still comes 1.5 s after its accusation.

## At 0.4.0

One run at 5ebefdb3 with a fresh profile, on seed 79025. The host took 0.2 cores. With the turns recorded and `perf` running, the mesh rested in 30 cores, against 22 to 27 in [whole runs](harrowgate-0.4.0.md), and those were mostly quicker.

| phase | two that collude: the first | alters | drops, and does not lie | misroutes | the limit |
|---|---|---|---|---|---|
| noticed, and traced | 0.20 | 0.33 | 0.11 | 0.14 | 0.16 |
| a verdict is on one disk | 0.26 | 0.73 | 0.17 | 0.17 | 0.20 |
| excluded | 0.32, 0.41, 0.64 | 0.85, 0.97, **1.46** | 0.23, 0.31, 0.42 | 0.23, 0.31, 0.95 | **0.30** |
| bypassed | 0.30 | 0.58 | 0.19 | 0.31 | 0.24 |
| a conviction is on one disk | 0.93 | 1.36 | 0.17 | 0.74 | 0.80 |
| named | 1.15, 1.27, **2.01** | 1.47, 1.59, 1.83 | 0.23, 0.31, 0.42 | 0.84, 0.95, 1.11 | **0.90** |

The second of the pair was excluded at 2.02, 2.13 and 3.03 s, and named at 2.95, 3.14 and 3.74.

| share of a router's time | computes | sends and receives | waits for a core | sleeps | cores, in all | of them, the disk's and the log's threads | shed |
|---|---|---|---|---|---|---|---|
| at rest | 3.3% | 1.3% | 24% | 71% | 30.0 | 0.7 | 2.5% |
| in the attacks | 3.0% | 1.2% | 29% | 67% | 29.3 | 2.3 | 24% |
| in a flood, until 90% obey | 2.8% | 1.4% | 53% | 43% | 30.7 | 4.3 | 23% |

**The tail is the larger part of most floods.** Nine in ten routers obey within 0.13 to 0.34 s, and the last within 0.25 to 1.14. The last was an edge in six floods of nine, and in all nine it waited for a core for 73 to 99% of that time.

## What lost, or showed nothing

One run each, with [switches](where-the-time-goes-tail.patch), at 14,000 packets/s, so that the mesh rests in 21 or 22 cores. They apply to the commit that added this page. Two of the disturbed runs tried the lower favour at full load, and settled nothing.

| | excluded | named | a flood's last router: median, worst | shed | not offered, as the router was late |
|---|---|---|---|---|---|
| as it is | 0.57 | 2.25 | 0.38, 0.73 | 1.3% | 3.0% |
| a late router waits 200 ms for its disk; turns on time take shed load back in 0.5 s | 1.26 | 1.85 | 0.39, 0.78 | 0 | 2.8% |
| the lab's favour is 1.5; load comes back in 0.5 s | 0.60 | 2.04 | 0.30, 0.58 | 0 | 1.0% |
| the favour is 1.5; 200 ms for the disk | 0.88 | 1.92 | 0.35, 0.59 | 0.4% | 1.0% |

A lower favour looks better where there is room. It was not taken: it was not tried in a real shortage, which is what the favour is for.
With the stores on tmpfs, dcf500b4 excluded in 0.62 s against 1.53, and shed 10% against 20. So the one shared disk costs about half of the time to exclusion.

**Wrong guesses.**

- That shedding overshoots on the whole. It does for a second after a run of bursts: 36% was shed with 24 cores in use. But over the attacks the routers use over 29 cores, and the rest of the machine most of what is left.
- That the bursts of checks were summaries. They were admissions.
- That the first stagger worked. A router's first bulk write still went at once, which its test showed.

## Is 0.4.0 slower to bypass?

[Three pairs](costs-0.4.0.md) gave 0.61 to 0.77 s, against 0.35 to 0.59. Five runs of dcf500b4 here gave 0.49, 0.80, 0.63, 0.95 and 0.61, and 0.35 on tmpfs. So one commit spreads more widely than those two differ.
Most of that is the time until the loss is noticed, 0.07 to 0.55 s, which depends on the burst that the packet meets. Harm is also logged only every 0.1 s. We did not run 6ca0de75 again, so a small slowdown is not ruled out.

Two causes of the dearer attacks since a01601c2 were found by reading, and not by bisecting: the lab's advertisements, and a second sync for each blame, of its spare copy (db6078a9).

## What stands in the way

- **The attacks add about six cores:** 27.4, against 22.0 at rest, where there was room. So nothing is shed only once the mesh rests in about 22, and it rests in 27.
- **A flood fills the machine for 0.2 s even then.** Five cores of that are the disk's threads, with two syncs a router on one file system. One sync would need a store whose log shows when it has lost its end.
- **The pair's second accusation is flooded just as the ingress needs its core.** To gather it as well would name the first sooner, and leave the second unaccused for a second longer. That was not built.
- **A victim's packets, and so its copies, are shed like any others.**
