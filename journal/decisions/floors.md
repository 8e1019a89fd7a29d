# Floors in place of reservations

## The problem

A dropper that fills its own link looks exactly like a full link, unless something was promised in advance. [Reservations](../replaced/reservations.md) promised it on request. Their last commit is 27361cb. They did catch the dropper of
one customer on one route, but:

- An ingress had 8 slots. A dropper on nine routes or more took 30% for good (`many-routes`), and one of all traffic did the same (`bulk-drop`).
- A flow that was larger than its grant was split between two queues. Real TCP sent 30% of its segments again, and got 0.79 of the kernel's rate on a full link.
- Requests and grants starved data on thin links, and needed two timers at each hop so that a faulty ingress could frame nobody.

[A floor](../../docs/reference/protocol.md#guaranteed-rates) is the same promise with no messages: it follows from the certificates.

## Side by side

| | reservations | floors |
|---|---|---|
| what is promised | a rate on one route, to one ingress | a rate on each segment, to all protected packets that take it |
| how much | up to four fifths of a link, shared among those that ask | half of a link, shared among the ways to it, used or not |
| messages | a signed request and a grant at each hop, every 30 s | none |
| after a move or a restart | nothing until the next grant | at once |
| routes for each ingress | 8 | any number |
| beyond the promise | sent as ordinary, so a flow is split | stays in its queue, and is promised nothing |
| a faulty ingress that floods | is policed at the first hop | voids the promise on the ways that it fills |
| loss outside the promise | a private excuse | 1%, and beyond that the router must say that it is `congested` |
| the mechanism itself | 666 lines | 100 lines |
| real TCP on a full link, of the kernel's rate | 0.79 | 0.89 |
| `many-routes`, `bulk-drop` | miss | hold |
| `only-way`, `needle` | hold | hold |

**What reservations lose** is above: a bound that an attacker can exceed, and a cost on every honest day.

**What floors lose.**

- They are small at a hub: behind a router with 94 links, a way has 0.5% of the next link. Under 0.6 Mbit/s a link has none.
- They are not per victim. A dropper can overfill one by harming a heavy customer too, so that it is protected as well, and so can an accomplice upstream. It must then still say that it is `congested`, but is not excluded.
  A reservation gave each ingress its own share.
- One excess voids a whole interval, so a bursty victim needs a floor of several times its mean.

## Choices

**By way, not by ingress.** A standing share for each of 640 ingresses protects nobody. But a segment's upstream end sees all that takes a way, so it can meter just what the queue's owner meters.

**Every packet fills the bucket**, also one that is beyond the floor. A policer would keep a floor's worth of a flood, but two routers would not agree on which packets, and a faulty ingress could frame a sound segment.

**200 ms upstream, 500 ms at the queue.** The difference is a queue's longest wait, and a little more. So packets that bunch on the way are still kept.

**Kept packets go first.** At first they only took no room. A line that had saved up two seconds of them then held another victim's for 988 ms, and 250 thin lines held one for 86 ms. Now lines with a kept packet take turns before all others, and
both waits are under 27 ms.

## The attackers of reservations

[Their tests](../../tests/hostile/guaranteed_rates_test.cc) were carried over with the same limits. Three have no meaning now, since there is no message to cheat with: withholding requests, citing rivals that do not exist, and
spoiling a request that some routers have verified. In their place are a dropper that says it is `congested`, and an ingress that keeps just within the floors.
