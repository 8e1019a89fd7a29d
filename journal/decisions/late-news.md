# Credit for late news, and for snapshots

## The problem

One fault must give no verdict. But an outage is credited for only 1 to 1.5 s before it is known, and [over long links the news takes longer](../bugs/fixed/long-link-one-cut.md).
And a router that is [resumed from a snapshot](../bugs/open/snapshot-is-lossy.md) has counts that cannot be true. Any new credit is open to droppers, which must not take more than [they can today](../runs/earlier-results/unpunished.md).

## Long links

| option | result |
|---|---|
| twice the credit, for all | Two droppers take 37% of 30 s, where they took 23%. [Tried before](../bugs/open/cuts-are-lossy.md) |
| write off every first failure | `CannotHideABurstOfOverflow` fails |
| write off the intervals that a first failure touches, from 150 ms on | Mends both tests. But two faulty neighbours can claim any delay, and would get 5 to 10 s of everything for one reset. Rejected by that sum |
| a longer credit that always costs several outages | Not built. Restarts in turn would overdraw a long segment that has lost nothing |
| each further second costs one outage, if packets are missing | Mends both tests, and seemed safe, as an outage is worth 1.5 s. But resets are what droppers are short of: the search below found 16.9% by outages alone |
| **2 s more for the whole ration, and only to avert a verdict** | Kept |

A segment whose wires add up to over 150 ms remembers what it sent in the 1 or 2 s before the usual credit. If a summary would bring a verdict, and the failure found the ration whole, the account credits those packets and empties the ration.
So no run that had no verdict before pays anything.

The search of `bench/unpunished.py`, for outages alone, where both droppers have a link of 550 ms and so advertise that delay:

| dropped with no verdict | before | a second for an outage | kept | the manual's figure, for all allowances |
|---|---|---|---|---|
| of a segment's packets, in 30 s | 11.8% | 16.9% | 12.2% | 18% |
| of a victim's, in 30 s | 28.8% | 33.3% | 30.2% | 42% |
| of a segment's, in 10 minutes | 1.9% | 1.3% | 1.9% | 1.9% |

The plans that gain use the whole ration, so little can be added to them. With restarts, strikes and late packets in turn they come to 14.1% and 30.7%. The rest of that search was not repeated.

**Cost.** 16 bytes for each segment, and a short list for each long one. A second failure within minutes has only the usual credit, and 3 to 3.5 s is the most for any delay.

## Snapshots

| option | result |
|---|---|
| write off a summary that cannot be true, after any failure, for one outage | Mends the test. But a dropper gets a whole summary, of up to 40 s, for a reset and one invented packet |
| the same, on a neighbour's word that it saw a rollback | Not built. A faulty neighbour can say that, and a correct one says nothing if their session had ended |
| **the same, if an end says that it stalled** | Kept |

A dropper in the segment cannot sign for an end, so it needs a correct host to stall for 250 ms. Only the intervals of the stall are written off, and the others are asked about again. It takes the rest of the ration, and only where a verdict would otherwise follow.
A dropper that sees such a stall can still replace the rest of those intervals' packets, once in 6 to 10 minutes. One that can cause stalls [has more already](../../docs/reference/limits.md#every-credit-and-excuse). That attack was not played.

**A wrong guess.** Only the stall's own intervals were named at first. After a rollback of 70 s the resumed router still asked about earlier ones, which the other end had settled and forgotten. A long stall now names those too.
