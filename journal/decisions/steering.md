# One steering loop

## The problem

Three controllers moved the same traffic: a route watch, a balancer, and spillways, with nine private memories of failure
between them and no unit test. After honest faults a mesh could stay congested for good, and two equal paths were never shared.
They are replaced by [one loop](../../docs/reference/policy.md#choosing-routes) (be83f5c).

Figures are from the simulator unless they say otherwise. The first version (bb59a2c) counted only customers' bytes against a
link's capacity, so in its runs every link has a tenth or more of extra room.

## Old and new

| | bb59a2c | new |
|---|---|---|
| `room-to-spare`, all loss | 0.18% | 0.16 to 0.22%; holds for 11 seeds of 11, and in the lab (2981835) |
| `calm-after-storm`, the worst stream at the end | 9.1% | 0.5% in the lab; holds for the file's seed and 7 of 10 others (2981835) |
| the same, all loss, seeds 1 to 8 | 14 to 17% | 17 to 24%: the hub is now `unstable` for half a minute |
| `harrowgate`, seed 8, all loss | 11% | 7.05%, and 8.6% in the last 10 s (e16373f) |
| 16 TCP flows, two equal paths of 100 Mbit/s (`bench/equal_paths.py`, real routers, one run before 4510fb4) | 96 Mbit/s | 176, with no move and no reordering |
| the same, with the second path dearer | | 169, with one move |

Loss 30 s after the hub is convicted (`bench/detours.py`, seed 1, just before e16373f, so probing four times as often). *Room* multiplies every capacity.

| map | room | shortest paths | bound | new | bb59a2c |
|---|---|---|---|---|---|
| Abilene | 3 | 1.4% | 1.4% | 1.8% | 0.1% |
| ladder | 8 | 0.0% | 0.0% | 0.4% | 0.2% |
| GEANT | 3 | 18.7% | 0.0% | 0.8% | 0.9% |
| Abilene | 1 | 38.4% | 29.1% | 32.5% | 29.5% |
| ladder | 1 | 50.3% | 43.2% | 47.5% | 45.2% |
| GEANT | 1 | 60.2% | 38.2% | 49.0% | 52.5% |
| Harrowgate, 2,000 packets/s | 1 | 16.6% | 0.0% | 1.7% | |
| Sprint | 1 | 25.9% | 10.0% | 14.3% | |

## What the design got wrong

**It chased bursts.** The first loop (be83f5c) had one average of load, and priced 2% of our own loss like a full link. With no fault at all it
turned 1% of loss into 1.5%, and made 200 moves a second on 40 routers long after a storm. Customers burst for half a second,
so a bucket left in a burst and arrived in a lull. A note now has two averages. A link counts with the lower for those on
it and the higher for those who might come. With that, and a gentler price for loss, a mesh that is sized to lose 1% loses 0.7%.

**Our own loss outlived its cause.** "A link that drops `l` has a load of at least `1 / (1 - l)`" kept a link dear for seconds after
everyone had left it, so the herd could not come back. Now only the loss that the link's own notes do *not* explain is held against
it. Five ingresses that offer 250 Mbit/s to three ways of 100 then lose nothing after 8 s; before it took 22 s (4510fb4).

**Looking with probability half the loss** leaves a flow that loses 1% where it is for minutes. We use the square root, and a
deadline drawn at random in place of a coin for each second, which has no long tail.

**The price was linear from 0.7**, so eight links at 0.8 cost more than one that drops. It is now convex. That is argued, not measured.

**Splitting needs no mechanism of its own.** A flow that fits nowhere deals its packets to eight buckets, which move like any other.

## Variants that lost

Harrowgate at full rate, cut to 42 s with all five attacks by second 6; loss in the last 10 s. Reservations were off. Differences of 0.2 are noise.

| variant | loss | moves |
|---|---|---|
| a hop costs 0.04, and overload 3 ln u (4510fb4) | 9.7% | 318,000 |
| a hop costs 0.1, and overload 1.5 ln u | 9.3% | 291,000 |
| the same, with three times the random weight | 9.3% | 288,000 |
| the same, and only buckets that lose may move (as in fed3f96) | 9.4% | 269,000 |
| the same, with five times the probes | 10.1% | 420,000 |
| fed3f96, looking 0.4 times as often | 9.4% | 196,000 |
| fed3f96, looking in proportion to the loss | 9.6% | 246,000 |
| **fed3f96, with a quarter of the probes** (e16373f) | **8.8%** | 115,000 |

**Our wrong guess** was that the budget for probes held convergence back. The budget serves those that lose most first, so a smaller one
moves the large buckets and leaves the small ones be. It also cut control bytes from 0.88% to 0.79% of data.

At first a full link moved every bucket on it, since a fair queue drops nothing of a small ingress. That gained nothing here or on
Sprint (11.9% either way), and let a hog push a healthy flow onto itself.

## Suspicion must end too

`calm-after-storm` held, and then lost 10 to 18% to the end once two failures near one router were enough to suspect it. A crash of one hub and
a pause of the next made 350 routes avoid both for ten minutes. A failure now counts only if neither end lost all its links at once (c299793).
Nor does an `unstable` verdict make suspects (2981835): we undid that once, for the sake of a test with a router that resets its links, and 9 seeds
of 12 failed again. That test now passes only narrowly.

Trying last resorts only at 40% of loss left meshes with many `unstable` links starving beside them. On the 107 kept scenarios with full links,
15% for last resorts, with suspects dear, lowered all loss from 21.1% to 19.7%. With no daring at all it was 3 points worse.

## Why streams starved

Streams on thin links got under two thirds of their fair share, in a set of seeds that changed with every commit. So we judged each change
on 15 such scenarios with four seeds each, and counted each link's bytes by kind. There were five causes.

- **The pause after daring was too wide and too long.** Any suspicion of any route to an egress ended all daring for ten minutes, and two honest
  failures for a minute. Now only the dared route counts, and failures pause it for 1, 4 and then 16 s. With no pause, or at most 8 s, an attacker that resets its links
  kept its victim (`streams-in-step`).
- **A healed home took back buckets that had starved**, with no probe.
- **Headers took 22 to 31 kbit/s of every full link**, a quarter of the thinnest. A datagram may now be filled on 40 ms of credit and not 20, and they take 14 to 26.
- **Large packets lost more.** In one line 10% of the large got through, and 33% of the small. The defence against impostors drops from
  the way that brought most bytes, and among three packets that is the way of the largest. It now needs more than four packets, or 1,500 bytes.
- **Repairs ran up a debt**, so a wire that had healed carried no data for three more seconds. The debt is now bounded.

The last three took the failures from 18 of 60 to between 6 and 8, and all loss from 19.8% to 17.6%. That was with 40 kbit/s of upkeep in each link's size;
with 12 kbit/s, 17 of 60 fail.

**Wrong guesses**, none of which gained beyond noise: no reservations for losing routes; reserving at the ingress's own queue; ten times the
searches; cheaper last resorts or suspects; pricing a link by its recent load alone, or by our own loss on it.

**Not mended.** Queues are fair to ingresses, but a price knows only a link's load. So a small ingress shuns a link that another overloads, although it
would lose nothing there (seed 7029620). A note that gave the link's fair share would tell it. And an honest router that all suspect after a bad wire
stays dear for ten minutes (seed 618562294).

**`honest-storm`** went from an outage of 18 s to 10 s, against a limit of 2. The stream now dares `de` a second or so after it is back. What remains is
while `at` or `de` is down: it then gets a tenth of its packets through. We think that it shares the thin detours equally with every other ingress, reserved or not,
where the first version's 16-to-1 weight favoured it.

## What is left

- **Random simulations.** Of 20,000 fresh ones at e16373f, 169 failed, and 88 of those first because a stream starved. Those that we read
  have links of 100 to 200 kbit/s, where headers, copies and control are as many bytes as the data. The linear program does not excuse them: in four that we
  checked it gives the stream 30 to 100%. So the check stands, and four of the 25 open seeds and several kept scenarios still fail.
- **`calm-after-storm`** misses its 2% in three seeds of eleven. Two lose 2.6%, which a stream can also lose with no storm at all (one seed
  of twelve). In seed 4 a stream loses 23%, and we have not found why.
- **Deep overload.** Where the bound is 29% or more, the loop stays 3 to 11 points above it.
- **Control bytes** on Harrowgate are 0.8 to 0.9% of data, against a limit of 0.5%. Each route in use costs reports and summaries.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#congested-links) leaves out, as they stood at `010bce74`.

**Moves.** A bucket's *pressure* is the fraction of its packets that it loses beyond 0.2%, or that cannot fit its route's narrowest link. A full link alone moves no one until its router is `congested`, or a hog could draw traffic onto itself. A bucket looks for another
route after a random time, from a quarter of 1/√pressure seconds to all of it. Large buckets go first. A bucket is *large* at a twentieth of the link, or at 1/64 of the ingress's traffic if that is less.
One of half that size waits four times as long, and so on, but a pressure of a quarter makes any bucket large. Those of at most twice that size wait only a third as long.
It *probes* the cheapest by sending a marker along it, and moves if the notes on
the report that comes back make that cheaper by 0.2. It never moves to a route where, by those notes, it would lose more than it does now. Only to leave a suspect or a verdict
is worth more: twice the loss. The buckets that lose most go first, those on one route share a search, each probe books the room that it hopes for, and probes are limited to two a second, plus one
for every 200 packets. A bucket that is away probes its home within 20 s, and returns unless that is dearer. If it must soon
leave again, it waits twice as long. When a shorter home comes back, all its buckets go there at once. But the links of a returning router come up one by one.
So in a mesh of over 64 routers a bucket first probes, within 5 s, a home that is thinner than its route, or no wider than its detour.

The links of a probe that has no answer have no room for 10 s. An ingress spends at most 12 probes and three searches a second on this, and the buckets that have waited longest go first.

A bucket goes back to what it shuns only if its route fails, has a verdict or a suspect, or loses packets. After the last it stays for 30 s.

**Starving.** A bucket that has lost 40% for some seconds, and finds no better clean route, may cross what is `lossy` or `unstable`, and suspects whose *pause* is over. But it goes back to a suspect that is `lossy`, inside such a segment, or `unstable` as a whole, only if it loses 90%. The pause
lasts 12 s from the last harm. If the bucket is harmed there again, the next pauses are 48 s, 192 s and 10 minutes. A link that merely fails lengthens them only if it does so within 4 s of the pause's end,
and is taken back if within 1.15 s a router beside the suspect cannot be reached.
A probe that has no answer after 1.5 s begins a pause of 12 s for the suspects on its way.

While a flow or a part of over a tenth of a link loses a quarter, it looks four times as often, and each part searches anew once another has probed.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Congested links":**

Each ingress prices links from its own load notes, which it believes for 10 s, and its own losses. ECN marks count as losses. Nothing is flooded, so ingresses do not all act on the same old news.

| term of a link's price | value |
|---|---|
| length | about 0.1 |
| load `u` | `min(1, (u − 0.85) / 0.2)² + 2 ln max(1, u)`. It is free up to 0.85, so that a detour is filled before another is opened |
| a loss rate `s` that the load does not explain | raises that first part to `min(1, 10 × s)`, and adds `−2 ln(1 − s)` |
| a link that this ingress has not used for 20 s | 1.5 to 3.5 times its length, at random. Every new route costs summaries, so an ingress's detours should share links |

1. It loses over 0.2%. It waits a random time of up to 1/√loss seconds, and longer if it is small.
2. It sends a route probe along the cheapest other route. An ingress sends two a second, and one more for every 200 packets.
3. It moves if the notes on the probe's report make that route cheaper by 0.2, and it would not lose more there. To leave a suspect or a verdict, it accepts twice the loss.
4. Within 20 s it probes its primary route, and returns unless that costs more. If it must soon leave again, it waits twice as long.
