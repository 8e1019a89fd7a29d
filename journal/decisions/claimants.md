# A count for each claimant

**The problem.** `honest-storm` missed its limit of 2 on `outage_s` on about one seed in five, and after [the repeats](repeats.md) on its own.

## The cause

We first suspected the repeats, but the outage lasts for all 8 s of the pause of `at`, and they are over within the first. A print of the queue from `de` to `cz` showed the cause.
That link carries 5.7 Mbit/s, and was offered five times as much by over 20 ingresses. Three of them claimed large victims, and the stream, of 1.8 Mbit/s, was one.
Each claimant is meant to weigh half as much as the rest, which gives each of three a fifth of the link. Each got a sixth, and the stream 41 to 49% of its packets.

Weights count only the shares that wait, and drops keep emptying the short lines. [The earlier mend](few-routes.md#a-wider-way-which-is-not-in) made up for that while all victims *together* had under a third, which is right only for a single claimant.

**The rule now.** The queue counts what each claimant has lately had. One is short while it has had under half as much as the unclaimed, and all victims together under twice as much. These are the bounds that the weights already had.

## Trials

`outage_s` at full length, and in brackets the share of its packets that the stream lost, in %:

| seed | 5 | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 | mean loss |
|---|---|---|---|---|---|---|---|---|---|---|---|
| e94d39c4 | **8** (16) | 1 (12) | 0 (5) | 1 (7) | 1 (9) | 2 (6) | **4** (17) | 1 (12) | 0 (8) | 0 (5) | 9.5 |
| **a count for each claimant** | 2 (13) | 1 (8) | 0 (4) | 1 (6) | 0 (7) | 1 (6) | 2 (15) | 1 (8) | 0 (5) | 0 (5) | 7.6 |
| that, and [a queue counts as deep if it lately was](claimants-deep-of-late.patch) | 2 (12) | 1 (9) | 0 (4) | 1 (6) | 0 (6) | 2 (6) | 2 (12) | 0 (7) | 1 (5) | 1 (4) | 7.0 |
| the count, and [the wider way](few-routes-wider.patch) | 2 (15) | 2 (8) | | | | 1 (6) | **5** (13) | | | | |

The second is kept. The third shortens no worst case, and would change the rule for the rescued too. The wider way ends most of the loss while `at` is paused, but not while `de` is down, when every way is thin.
A bound that merely grew with the number of claimants was not built: a false claimant would take the parts of the small ones beside it.

## What is left

Seeds 5 and 106 are at the limit, and a redraw can still take them over it. On 106 the thin links carry 4.8 Mbit/s, and up to five ingresses claim large victims there. Two thirds of that link, among four, is under half of the stream.
No rule of the queue mends that without taking more from the unclaimed, who [pay for claims already](../bugs/fixed/false-victims.md). Steering could: it prices a link by its load, though a fair queue would give a part of the flow its share of even the fullest.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#queues) leaves out, as they stood at `010bce74`.

- Ingresses that never wait have no weight there, and can be most of the traffic. So in a queue of over 32 KB the rescued weigh four times as much again, while together they have had under a third of the last 128 to 256 KB.
  So do an ingress's other victims, [by now in any queue](equal-parts.md), while they and the rescued have had under half as much as the ingresses without victims, and all victims together under twice as much.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Victims":**

| a victim of | is |
|---|---|
| congestion | a customer or flow that loses over 1.25% on six occasions 250 ms apart, and three times as much as the rest of its route. A customer need not lose more than the rest if it sends most of the route's packets, or if all that traffic fits the guaranteed rate |
