# Attackers that imitate a failing or a full link

## The problem

The rules give no verdict for a link that is down, or for drops on a link that its far end saw full. An attacker can
really reset its link after each strike, or call its drops congestion where a link really runs near its capacity. Our
checker for promise 2 had been taught to look away from both, and [a reviewer objected](../runs/check-review.md). With the
exemptions removed, 28 of 2,000 random simulations failed: 15 by resets and 13 by congestion. In the worst, a stream
lost 30% for 78 s beside a way round that had room for it.

## Can they be given a verdict?

| tried | result |
|---|---|
| Call a link `lossy` once it has failed three times in 15 s or four in a minute (1cb2363) | The three attackers that we tried it on were excluded within 18 s. But **29 of 300 attack-free runs** then failed, by verdicts on routers that had only crashed, paused or been cut off. That breaks promise 1, so it is gone |
| A sharper meter at the far end: also 70 ms' worth of bytes within 130 ms | Did not catch a dropper of 30% on a link that was 45% loaded in bursts. At 75 ms within 110 it did, after 50 s, but that leaves too little room for the jitter of a correct link. Not kept |

Not built: asking whether the router really rebooted, or was really silent for the dead time. Each would catch our
attacker, and cost a better one nothing. A router that bunches its traffic for 80 ms makes any meter read full.

So a router that resets its links looks exactly like one that keeps crashing, and promises 1 and 2 cannot both hold to
the letter for it. We keep promise 1. What is owed instead is the rule that no excuse is free: the victims must leave.

## They did not always leave

The checkers now demand that. For resets, no pair of correct routers with another path may be harmed for 30 s. Where links
can fill, records cannot show whether a better path existed, so the fuzzer runs the scenario again with the attackers
drained, and fails if the stream then loses under a quarter as much. That found:

| why a victim stayed | mended by |
|---|---|
| The detour lost over a third of *new* flows, and the watch took that for what an ongoing flow would lose. It would have lost none | each link's loss is kept apart for the two kinds |
| A link on the detour had failed once, which weighed as 20% of loss | not counted against leaving congestion |
| The detour had six more hops, each charged a tenth of the loss | the charge shrinks while an ongoing flow waits |
| The detour had "lost 100%", while the egress was paused | loss while an end was away counts against no route |
| A hub that kept resetting links weighed no more than a suspect, and the way round had two suspects | it weighs as much as a drained router |
| The hub spread its resets, so that no one link failed often enough | more than `f` links that each fail twice in 15 s count as well |
| Failures were counted only when the lost packets were settled, 5 s later, as no report can cross a failed link | counted as the link fails. Three colluders are left after 2.2 s, not 9 |

**Our wrong guess** was that the watch stayed because the detours really were no better. The second run showed otherwise.

## Young links

No excuse is held against a link in its first 5 s, as a neighbour's reboot blinds the log that long. The watch moved a
victim sooner, and then nobody ever asked again. The attack matrix now begins at 0.5 and 3 s as well as at 6. With one
round of copies along such a route, 35 of its 324 cells still failed, most because the copies ran out. Now they go on until
the links are old enough, and for as long as traces find trouble, and none fails.

That showed that occasions came more slowly than they had to. The ingress kept the newest loss of each batch, which
was often too close to the last one to count. It now keeps the earliest that will count. Three silent colluders are
excluded after 8.4 s, not 10.3. Tracing *only* those made colluders that take turns at a wire's excuse slower to exclude,
9.3 s against 6.0, as each link has its own count; so a confirmed case is traced three times as densely.

## A promise that the far end can check

The small random meshes had hidden how common the congestion excuse is. On Abilene and GEANT with links sized to lose 1 to
3%, nearly every busy link is "seen full" in any second, so one router that dropped a stream's packets was only ever left
by the route watch, in 4 to 17 s or never.

But a fair queue would not have dropped a thin ongoing flow at all. We made that a rule that can be checked: ongoing flows
lose nothing while they hold less than half the queue, and the far end keeps a second gauge for them alone. Of 31 random
attacks under `congestion` in such meshes:

| | never left | left within 1 s | no verdict |
|---|---|---|---|
| one gauge | 5 | 7 | 15 |
| **two** | 2 | 17 | 8 |

It does nothing against an accomplice at the far end, or where ongoing flows take over an eighth of the link, which an
attacker could arrange with traffic of its own. Those are still the route watch's. It has a cost: a `lossy` link is left by
everyone, and in these meshes that often took queue loss from a few percent to 20 or 40.
