# Who pays for a claim

**Two problems.** A stream of `calm-after-storm` [lost up to 13%](fragile-limits.md) a minute after the last fault. And an ingress within its share of a full link [lost a third](../bugs/fixed/false-victims.md) beside the claims of others.

## The stream

A print of its bucket and of each drop showed it, on seed 116. The stream takes 24% of a link of 1.45 Mbit/s, and is claimed, so a third of that link should be its own. The link was overloaded by about 5%, and the stream bore half of all its drops.
No other link to its egress had room for so large a flow. The many small flows would have fitted elsewhere, but they lost little, so they stayed.

Weights count only the ingresses that wait, and on a thin link few do. [The mend for that](claimants.md) held only in queues of over 32 KB, and this one holds 14. It had never been tried in shorter ones.

**The first rule.** A claimant that has had less than its part weighs four times as much, in any queue.

## The modest ingress

**The second rule.** While a link carries victims, an ingress that has asked for no more than an equal part weighs more than any victim. The parts are those of the last 128 to 256 KB that waited, among the ingresses that had to wait.
The counts halve by a shift, so the rule costs a packet one multiplication. A prototype compared with the mean that waiting shares had got, and called `exp2` for each of them and each packet.

## What each gains

`calm-after-storm`, in %:

| | neither | the first | both |
|---|---|---|---|
| `settled_loss` on four redraws of seed 116 | 1.8, 9.7, 12, 5.2 | 0, 0.1, 1.5, 0.1 | 1.4, 0.7, 2.0, 3.9 |
| on seeds 12 and 101 to 107: mean; worst | 0.98; 2.7 | 0.88; 4.7 | 0.24; 1.5 |
| all traffic's loss in the last 10 s, mean of those eight | 1.47 | 1.17 | 1.35 |
| an ingress within its share beside four surges | about a third | 34 | 0.3 |
| beside junk that is called protected | | 8.4, on one seed | at most 0.1, on 20 |

Both are kept. The second costs the mesh some of what the first gains, as flows that lose nothing do not move.

## What is left

- A victim gets less than its third where modest ingresses together need more than two thirds of the link.
- With no claim on a link, chance still decides who loses in a short queue: 2.4% for an ingress at five sixths of its part. The second rule could hold there too, but was not measured so.
- [A customer beside its own ingress's surge](../bugs/open/two-surges.md) gains nothing, as both rules are between ingresses.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Queues":**

**Sharing.** Each ingress has three sub-queues: for ordinary packets, for [victims](../../docs/reference/policy.md#victims) of congestion, and for victims of an attack. An ingress that is a neighbour gets a separate share for what it sends directly, since no impostor can add to that.

- Within an ingress's share, a sub-queue of victims weighs four times the ordinary one. Victims of congestion that offer over twice as much as that one weigh only the same. In the ordinary one, expedited packets go first and are dropped last.
- Victims also raise their ingress's share, to at most a third of the link. So an ingress that invents victims still leaves every other two thirds of its share.
- Victims take nothing from an ingress that has lately asked for no more than an equal part of the link.
- All ingresses' victims together weigh at most twice the other traffic. Victims of an attack are weighed likewise against all the rest, so victims of congestion cannot crowd them out.

## Newcomers to a thin link

With the worker's table, `seed-16000599` took another course and failed on its own seed; on 200 others it fails twice, as before. We first took that for [starving-streams](../bugs/open/starving-streams.md), and thought of listing it.
A record of one queue showed a fault of this rule instead. When a link of 117 kbit/s was readmitted, six more ingresses came at once. Demand is remembered for 256 KiB, which is 18 s of that link, so all six counted as modest, and went first.
Some of them took three times an equal part and lost nothing, while the four that had been there lost 90 to 100% for 6 s.

On a thin link an ingress is now modest only while it is also within 3,000 bytes of an equal part, by a leaky bucket that drains as the link serves. Wider links forget soon enough, and are unchanged.

| | before | after |
|---|---|---|
| the stream's packets in those 6 s, of 120 | 7 | 31 |
| `queue_newcomers_test.cc`: frames of the two old ingresses in 3 s, where 56 are an equal part | 6 and 2 | at least 37 each |

We did not raise a newcomer's remembered demand to an equal part. That part shrinks as others arrive, and a small ingress would then pay for long.
