# Flows that starve beside a way with room

## The problem

7 of 10,000 random simulations failed, and 8 of 2,000 without attackers, nearly all because a stream got under two thirds
of [its fair share](full-links.md#what-the-checker-asks) for 6 s. We took that for one problem, congestion collapse, and
expected one cure. Most of what could be mended turned out to be plain mistakes, found by printing each spill's ways.

Failures are too rare to compare designs by, so we kept two sets of hard runs: 187 with attackers and 63 without, taken
from 42,000 seeds because a stream starved in them. A set that is chosen for failing flatters any change, since mere
reshuffling mends some. The fresh campaigns in [random-simulation.md](../decisions/random-simulation.md) are the fair measure.

## The mistakes

| what happened | mend |
|---|---|
| A spillway was judged by all packets on its route. Other customers' hid a dropper, and **its victim lost 99% for good** | a spill counts only its own packets, and the watch closes a way that picks on one customer |
| Two honest link failures, even a minute apart, barred every suspect on a way for ten minutes, while flows lost three quarters beside an empty route | they wait long only if the way fails again within 12 s of the next chance, and before 300 packets |
| A link that had once been full was never tried again | its room is forgotten after 5 s |
| A spill that began calmly kept its 4 s pause between searches when loss set in. This was the 4 s outage of `excuses.yaml` | the pause follows the present loss: in 13 seeds the longest outage was then 1 s |
| Each move of a stream that fitted no route made suspects of the routers that it left. In `cascade.yaml` none remained to spill onto, and 2 seeds of 6 had outages of 3 and 4 s | a route that is certified too thin says nothing against its routers: in 10 seeds no second was then under 55% |
| A router that was `lossy` as a whole left its neighbours barred | it clears those that are too far from it to be accomplices |
| Traffic preferred a link that its attacker reset every 2 s to a `lossy` one | a link that never stops failing ranks below that |

The fifth was ours from the round before, and showed only after the others had changed the timing.

One mend was wrong. We held a failure only against the two ends of the failed link (8c03320). The fuzzer liked that, but in
[the matrix](../runs/earlier-results/matrix.md) an attacker that resets its links then harmed for up to 43 s, and once for good. With all
the way's suspects waiting again it is 19 s, and one of the 63 runs below fails again.

Forgetting every other link's room whenever a search found nothing did not mend `cascade` (seeds 6 and 22 missed), and was dropped.

## What the mends give away

Both are argued from the code; no attacker was built for either.

- A suspect that resets its link had two chances in ten minutes. Now one that first passes 300 packets, or waits 12 s, gets
  another after 8 s, for as long as its victim starves elsewhere. We accepted a reset every 8 s or more, as the other choice left
  flows losing three quarters for ten minutes after honest faults. A limit on such chances would close it.
- A router that pleads congestion on a route that is certified too thin is not remembered, so a spillway may lead back to it.
  That way is closed again only if its loss is not congestion, or falls on one customer among others.

## Which packet a queue drops

Each queue drew its own lots, so a flow that was thinned at one hop lost its part again at the next. Now the lot is a hash of
the header, the same at every hop. Within one ingress's line, the branch that brought most gives way first. That is
for [the stalker](../runs/hostile-review.md#a-third-review-counting-excuses-and-dating-records), and costs a heavy stream something when
its own ingress also sends by another way.

| 187 hard runs | runs that fail | seconds under what is owed | streams' packets delivered |
|---|---|---|---|
| at the start (f5b3acb) | 21 | 1,254 | 54.1% |
| no spillways at all | 16 | 1,415 | 52.7% |
| no moves for congestion | 17 | 1,141 | 55.2% |
| neither | 20 | 1,609 | 52.8% |
| 600 or 3,000 bytes of credit for an idle line | 15, 14 | 1,283, 1,489 | 53.4% |
| the ingress drops what its ways have no room for | 83 | 4,556 | 49.7% |
| the same lot at every hop, and the first four mends | 10 | 1,181 | 54.2% |
| and the busiest branch first | 12 | 1,274 | 54.3% |
| all the mends (8c03320) | 11 | 1,278 | 53.4% |
| that, with trunk reservation (8564955) | 10 | 964 | 56.0% |

Differences of two runs, or 100 seconds, are noise. So on this set the changes mend the gross failures and leave the
average where it was; the same lot at every hop is kept because it is simpler, not for a gain that we could show. On the set
without attackers, failures went from 8 to none, and seconds from 682 to 277.

Dropping at the ingress was our favourite, and the worst. A line is shared by all of an ingress's egresses, so a way delivers
in proportion to what it is sent. Sending only what arrived made less arrive, and so on down. Pruning bad ways, sharper weights,
searching by each link's loss and a higher threshold for spilling made no difference that we could measure.

## Trunk reservation

Telephone networks avoid this collapse by letting calls on their first route go before those on an alternative. We gave
flows on a longer way than their usual one a sixteenth of a share (8564955). It delivers 2.6 points more on the first
set, and 4.1 on the second, where queues lose 7.1% in place of 9.1%. Four seeds each of `cascade` and `one-customer` hold with it.

It is not in use, and that was a close call. It mends hardly any failed run. It needs a third class in the stamp, and it puts
a victim that leaves its dropper into that class, which we had not tried against the attackers. It is the first thing to try next.

## What is left

The runs that still fail have a mesh that loses a fifth to two thirds of everything. In those that we traced, each ingress gets
about its share of the links across a cut. The checker owes the stream its share of its *best* path with all others on
their shortest, but the others look for room too. We suspect that no routing that treats all alike can meet that bar every time.
We have no proof, and left the bar where it is.
