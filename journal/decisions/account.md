# One account for each segment

## The problem

At 27361cb every guard against a false verdict had become an allowance without a cap, and one router could take 40 to 100% of a victim for good.

| guard | attack | scenario |
|---|---|---|
| an interval in which a link failed was skipped | withhold summaries for 40 s, then reset one link | `erase`, `erase-alter`, `blackout` |
| a packet that left late excused a lost one | an accomplice sends old junk | `stale` |
| a full table made an end `blind` | fill it with busier segments | `crowd` |
| one lifetime for all routers | hold packets until they expire beyond the segment | `expire` |
| a full link excused all that was not reserved | plead congestion on more routes than an ingress has slots | `many-routes`, `bulk-drop` |

So the question was turned round: [all that is not confirmed is a debit](../../docs/reference/policy.md#the-account), and each allowance is rationed or public. This page has
the choices that were made after the first version of that, cb62847, which still broke promise 2 in two ways.

## Silence

The first version debited an interval 35 s after it began. That was simple, but a busy segment, which is asked about after 9 s, then waited as long as a thin one: 40.4 s to exclude a silent router,
where the tests allow 35. Its queue of openings also began anew every 0.5 s, so in a crowd the same segments would never have been asked about, and been debited for it.

Now each interval counts its own unanswered openings, and five are too many. A count for the whole segment would not do: an inner router could save up the far end's openings, and
hand on one every 14 s that settles a single interval.

## Blackouts

A failure excuses the second before it, so an attacker can drop for a second and then reset a link. The first version had lowered a failure's penalty from 1.5 to 1, which made the second blackout free as well.

| seconds to a verdict, for 1 s in every | 30 | 60 | 80 | 120 | 240 |
|---|---|---|---|---|---|
| a failure weighs 1 | 61 | 181 | 401 | never | never |
| **1.5** | 31 | 61 | 161 | 241 | never |

The price is that a link which really fails twice within 70 s is avoided for 30 s. In 400 random runs without attackers (213 router-hours, a fault every few seconds):

| | `unstable` in all | of those, on segments |
|---|---|---|
| 27361cb | 2,141 | 723 |
| a failure weighs 1 | 758 | 485 |
| **1.5** | 1,556 | 289 |

I looked for something that tells a blackout from an honest second failure, and found nothing that an attacker cannot imitate. Charging the credit that was really used would take two
summaries longer and a second memory for each link. The reason that had been given for the lower weight was wrong: a link does fail twice when each end restarts once, but each end counts only the other's.

An overdrawn ration first had the short probation, and a pair that reset a link after each drop had its victims back after 30 s. It now has the long one, like an episode.

Two faulty routers can still reset the link between them, which only the ration counts: 1 s in every 30 is excluded after 91 s, and 1 s in every 120 never.

## The far end of the deadline

The deadline must stop growing somewhere, as intervals must close. Beyond that place correct routers can find a packet expired, so they need an allowance. The twelfth router of sixteen
held packets for 2.4 s, and they expired beyond its segments with no verdict.

| option | why not |
|---|---|
| spread the growth over the route's length | on 40 routers a step is 53 ms, less than the clocks differ. A faulty ingress could frame any segment |
| let it grow for ever, and shift a packet's interval by its position | the only complete answer. But the packet log would have to reach back 14 s, sessions be as old before a summary is evidence, and promise 1 be argued anew |
| a second of grace after the 3 s | every summary would come a second later, for the sake of routes that hardly exist |
| **on routes of over eight routers, count a packet as lost after 2 s, but forward it until 3 s** | chosen |

That holder is now excluded after 12 s, before it loses anything. The allowance was at first for all packets over 0.5 s old, so on a slow route any dropper was free. Then it was for
those that were nearly overdue, and a router that delayed by 1.2 s let a second drop all. But the far end sees an overdue packet, so it now confirms it, and counts it apart. A nearly overdue packet
may become overdue, but must arrive. What remains takes two routers that both hold: the first until the packets are nearly overdue, the second until they expire beyond it. Any finite deadline has such an edge.

A stall of 1.05 s is just too short to fail a router's links, and just long enough to expire what waited in its socket: ten packets, and `lossy`. A longer first deadline would have left less for the
steps. Instead a router that has just stalled allows one step more, which can only save packets that were lost otherwise.

The step does not follow a link's delay, since certificates hold none. With full links that lose 1% and an ingress that floods them with nearly expired packets (`edge-of-life`), links of 100 ms give
no false verdict, 150 ms one or two `lossy` segments, and 250 ms five to seven.

## Who says `congested`

`rolling-upgrade` left 10 to 12 routers `congested`, and we blamed restarts: a router that has forgotten its overflow supposed the worst at the first objection. That was true of one router. It now waits for the third, by
which time the real cause has spoken. The other 9 to 11 do overflow while a neighbour is away, by 2 to 65% of a segment's packets for some seconds. On plain shortest paths 12 do.

So one burst in ten minutes need not be declared. A segment that exists only as a detour carries little besides its burst, so a cap in packets excuses too few:

| a burst is | `congested` in `rolling-upgrade`, which allows 8 |
|---|---|
| nothing | 12 to 14 |
| 30% of the busiest interval's packets, in one interval | 7 to 8 |
| the same, in two intervals | 6 to 8 |
| 50%, in one | 7 to 9, on 11 seeds |
| **all of one interval** | 4 to 5, on 11 seeds |
| all of two | 3 |

That is 0.8% of ten minutes, but a sixth of one half minute, and never a packet within its floor. A steady dropper must declare one interval later. The burst does not draw on the ration of
outages: a rolling restart needs all but one of those, and to overdraw them is a graver verdict than the one that was spared.

One random run in 500 had a `congested` router whose queues had dropped nothing. I expected restarts again, but most had never restarted. They forgot their overflow after 30 s, so when an attacker dragged out an
objection they supposed the worst. A router now keeps each interval's total for ten minutes. One that really has restarted can still say it for nothing, as in one run of 2,000: to know better it would have to write its overflow to disk.

A declaration takes 625 bytes on disk, with the certificate of a router that has 25 links; Harrowgate's have 28 on average. So 310 of them are some 0.2 MB at each router, and an fsync each at most. A router that stays
congested signs nothing more.

## Late junk

A debit is no strike if as many packets were late, since correct routers may let those expire. So an accomplice that sent 30 late packets a second let a dropper take all of a victim, if that was under 1% of the segment.

| option | result |
|---|---|
| the far end counts late packets too, and only missing ones excuse | the ends cannot agree on which were late. An ingress that mixes ages framed a sound segment on three seeds of four (`edge-of-life`) |
| **late packets never excuse a packet that was within its floor** | chosen. The victim is protected within seconds. For other packets the allowance is no larger than normal loss |

The search in `bench/unpunished.py` then still took 91% of a victim's half minute. An outage's credit was a count of all packets, and was set against the protected ones, so one reset covered a thin victim for the whole interval.
Protected packets now have a credit of their own, and it takes 42%.

## Links that only look full

A far end calls a link full if it ran at three quarters of its capacity for 40 ms in all, since a bad wire delivers no more. Chance does that to a 2 Mbit/s link that is a little over half used, so a dropper
there can stay merely `congested`. A stricter test was not built: the dropper can hold packets for 80 ms once in each interval, and its link then is full.

## A race between verdicts

A conviction replaces the accusation of a link, and so opens the routes that begin at the convicted router. One router had heard of it and the next had not: 51 packets of junk were refused inside a sound segment, which
became `lossy`. What is sent on a route that was barred until a moment ago is now credited, like what is sent on one that is about to be.

## What is left

[One test](../../tests/hostile/every_allowance_test.cc) has two routers take every allowance in turn, on a stream that is above its floor and has no other way. The stream loses 25% of the first half minute and 3.4% of ten
minutes, the outages included, with no verdict. With a burst of overflow too, it loses 37% and 4%. One or two thirds more of any one allowance ends in one.
Both plans have a verdict since [the backstop](../bugs/open/every-allowance.md), which also bounds the burst.

A record costs 120 bytes, and about 280 for each interval that had packets. To keep a thin one's shares inline would save two fifths, and cost every packet of a busy one another cache miss, so it was not done. Harrowgate's largest router
ends 244,000 segments, or 11 million if `k` is 3. But a packet makes at most 2`k` records at a router, for a minute: an ingress that sends 1,000 packets/s through it, each on a new route, holds 90 MB there, or 140 MB if `k` is 3.
On Sprint, 200 such packets a second double the mesh's control traffic.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#the-account) leaves out, as they stood at `010bce74`.

- A sum says nothing once one of its packets is lost. So for the shares that lost some, an answer carries a `Sample`: a Bloom filter of one hash and up to 1,024 bits, of the fingerprints in each direction.
  It covers the intervals in which the sender had at most 256 packets in that share. Loss only clears bits. A bit that only the receiver has set shows an altered packet: that is a debit of the whole summary, and no evidence.
- `on_long_routes` counts the packets whose route has over eight routers.

A summary that lacks `on_long_routes` draws no debit for that.

just stalled allows one step more. On a route of over eight routers a packet is *overdue* after 2 s. It is still forwarded, but is a debit of the segment that made it so, unless it entered that with less than a step left for each link.

**Bounds.** Every certified segment that carries a packet gets a record, so no table can be crowded. A router with over 2,048 spreads each half second's work on them over up to ten polls.
An idle segment sleeps until its next interval can be opened, or, once all is settled without a debit, until it can be forgotten. A packet, report or summary wakes it.
From 32,768 on, an idle one that waits for its turn or for a link is looked at less often, but every 4 s at the least. Openings wait in queues by their number of packets, in steps of eight times, and the queues take turns.

| not a debit | as far as |
|---|---|
| what the end's own queue dropped, or it sent on a route that a router further on may be refusing | it counted them |
| what it sent while a link of the segment was down, or in the 1 to 1.5 s before it knew (as much again for each further 250 ms of its dead time) | the *ration*: one such outage for each of the segment's routers, and another every 2 minutes. Failures that overlap are one outage. One more makes the segment `unstable`. Protected packets are credited apart |
| overflow that an inner router notes | 1% of the segment's last 30 s, and 4 packets |
| a *burst* of overflow, as when traffic moves | what is missing of one interval, once in 10 minutes, if that is over 4 packets. On a segment that has carried packets for six intervals, only within the backstop's 1.7% |
| more overflow | that router is `congested` |
| on a route of over eight routers, packets that left with less than a step for each link until they were 3 s old | so many overdue ones are missing, and so many on long routes |
| on such a route, packets that left with less than a step for each link until they were 3 s ahead | so many on long routes are missing, beyond those that its own queue dropped |

No overflow explains a protected packet that kept within its floor. For intervals over 30 s old a router notes all that its queues dropped in them, and for those before a restart "any number".

If the answer to the fourth brings no admission, the excess is a debit, and for a minute the segment gets no such wait again. A plea of over 4 packets for each inner router then makes it `lossy` at once.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "The account":**

Only these *allowances* keep a missing packet from being a debit:

| no debit | up to |
|---|---|
| what the end's own queue dropped, or it sent on a route that a later router may be refusing | what it counted |
| what it sent while a link of the segment was down, or in the 1 to 1.5 s before it knew (longer with a longer dead time) | the *outage budget*: one outage for each of the segment's routers, and another every 2 minutes, or when its far end restarts after a drain |
| what it sent up to 2 s earlier still, if the segment's advertised delay is over 150 ms; 1 s up to 316 ms | the rest of that budget, which this failure must have found whole. It is paid only to avert a verdict |
| the intervals in which an end stalled for 250 ms or more and a link failed. That end may have been resumed from a snapshot | the same |
| an inner router's overflow | 1% of the last 30 s, plus 4 packets |
| a burst of overflow, as when traffic moves | one interval in 10 minutes. Once the segment has had packets in six intervals, in that direction, it must fit within the 1.7% above |
| more overflow | any amount, while that router is [`congested`](../../docs/reference/protocol.md#overflow-and-admissions) |

A segment is also `unstable` if:

- it has [blacked out again](../../docs/reference/policy.md#blackouts);
- it has an outage beyond its budget, or twelve in close succession while the upstream end pauses or lags;
- it has lost more than overflow explains, and an inner router has restarted, lost its counts and admitted nothing;
- an interval of 10 packets or more goes unanswered because links keep failing, or because the far end fell silent and then lost its counts; or
- packets or reports keep arriving by it for 10 s while one of its links is said to be down.
