# Ranks: a small customer or flow does not pay for a surge

## The problem

A queue is fair among ingresses, and cannot see customers or flows. So a customer of 20 packets a second lost 38% beside [two surges](../bugs/open/two-surges.md) of its own ingress.
And beside 64 CUBIC or 8 BBR flows, over 1% of small HTTP requests lost a SYN, and took 1.3 s.

## What was chosen

The ingress writes [a rank](../../docs/reference/protocol.md#packets) of four bits into each stamp: the logarithm of what the customer has lately sent, times what the flow has. A full line spares the packets that are well below its mean rank.
The product keeps a surge of many tiny flows from looking small. It costs the ingress three counters for each packet, in 6 kB, and a queue nothing until it drops.

| where the bits come from | |
|---|---|
| a new byte | the MTU would be 1,399 |
| the sequence number | a run would end every million packets, and forget those that are not yet reported |
| the run's id | a restarted ingress would draw an id that is still in use far more often |
| **the time** | chosen. It comes round in three days in place of 49. The packet key changes every ten minutes, so an old packet opens nothing either way |

## Options

Ten starving scenarios of `tests/sim/regressions` on seeds 1 to 12: 618561174, 7007639, 7010566, 91970, 3959950018, 51199, 1043298452, 1884852101, 3565134327 and 7001946. A difference under 10 may be chance.

| | runs that fail, of 120 |
|---|---|
| before this page and [doubts](doubts.md) | 50 |
| with those, and shared detours, but no ranks | 32 |
| ranks in every line | 58 |
| that, and no weight for claimed victims | 58 |
| that with weights, but no claims for being singled out | 48 |
| **ranks only in a line of over 3,000 bytes** (and claims compared only with peers, which was not kept) | 34 |
| that, and claimed victims weigh no more than the rest of their ingress | 42 |
| no ranks, and no claims for being singled out, which `needle` needs | 25 |

A line of two frames has no balance: the larger customer's is always the one to go, and it starves. So ranks do nothing for these scenarios, whose links carry 60 to 130 kbit/s. **The aim of one failure in ten is missed.**

Not built: to drop strictly the highest rank, which gives max-min shares but puts all loss on the largest customer; and to let a low rank in the ordinary line outweigh a claimed surge, since junk in the ingress's name could then take four fifths from a real victim.
To shed at the ingress had been tried before: a dropper of 30% then caused 97%, unseen.

## Figures

The small customer now loses under 1% beside two surges, and beside one to another egress. One that needs a third of the link still loses 53%, as the claimed surge has four fifths.

`bench/small_requests.py`: 40 requests of 20 kB a second, over a full link of 100 Mbit/s. One run of 600 requests each, on two cores of a busy machine, and with no delay added to the cables, where the first finding had 20 ms.

| 99th percentile, in ms | kernel, 50 ms buffer | before ranks (49e6409a) | now |
|---|---|---|---|
| beside 8 CUBIC flows | 379 | | 40 |
| 64 CUBIC | 707 | 1,263 | 338 |
| 8 BBR | 113 | 1,121 | 91 |

The bulk flows get 81 Mbit/s before and after, and 91 from the kernel.

## What a transit router gains

| attack | result |
|---|---|
| it picks its victim by rank | Easier than by length and timing alone. The test bed's attackers are told whose each packet is, so no result rested on that being hard. `ADropperThatKeepsTheOrderOfAQueue` picks by rank |
| an ingress understates its ranks | Nothing: ranks are compared only within its own line (`Queue.GivesNothingToAnIngressThatUnderstatesItsRanks`) |
| junk of rank 0 in another's name | By reading, nothing new. The busiest way is found first in every line that is long enough for ranks, and expedited junk was already dropped last |
| it tells copies by their rank | A copy has its original's. But a few packets of a high rank suggest a sample of a larger flow. Not tried |

## Edited tests

| test | before | now |
|---|---|---|
| `ASmallCustomer.IsNotStarvedByTwoOthersThatSurgeAtOnce`, `.IsNotStarvedByOneSurgeToAnotherEgress` | expected to miss a limit of 2% | must hold a limit of 1% |

**A second reader:** both are stricter, with the same workload and seed. The new expected failure, `ACustomerThatNeedsAThirdOfALink`, did not pass before: its scenario loses 55% at 49e6409a, and 53% now.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Queues":**

The rank is a third of the bit length of the product of what the customer and the flow have lately sent, each in units of 32 bytes and halved every second.
