# A link's capacity changes within its session, and the lower figure counts

**The problem.** An operator changes `capacity_mbps`, and reloads the two ends one after the other. Two things went wrong, with no fault anywhere.

- Each end went by its own certificate. From 2 to 100 Mbit/s with the ends 30 s apart, the sender shaped to 100 and the receiver refused all over 3: nothing arrived for 22 to 26 s, and two segments became `lossy`.
  The other way round, the receiver never saw the link full, so true overflow was a debit.
- Each reload reset the link. An ingress takes two failures at one router for an attacker that resets its links, and stayed on a way three times as costly for 640 s.

**The decision.** Two rules, one for each cause.

| change | gains by itself |
|---|---|
| The queue, the far end's meter and the map take the lower of the two certificates | Both ends agree at every moment but for a flood's delay. On four real routers, 10 Mbit/s offered and the ends 30 s apart: no verdict in six cases, and a longest gap of 0.42 s on a link that was five times overloaded |
| A change resizes the session's budgets, and resets nothing | No link fails, so no ingress suspects: from 98 to 95 Mbit/s no packet is lost, and none takes the detour |

They were built together, so the table says which test each is for, and is no separate measurement.

## What lost (argued)

- **Each end names its figure in the handshake.** A dropper would name a low one, and its neighbour would vouch for its overflow. Only the operator's figure may count.
- **The receiver takes up to the higher of the two figures.** A router that keeps an old certificate could then send at a rate which the operator has withdrawn.
  The receiver keeps to its own figure, and refuses nothing for the 3 s in which the sender may not have heard of it.
- **Keep the reset, and have it earn no penalty.** The ingress would have to believe the ends that a reset was planned, which is a dropper's excuse.

## What it costs

A compromised router that never installs a higher figure keeps its link at the old one, and can plead overflow there. That is public, in its certificate and as `congested`, and cannot be told from a reload that was forgotten.

## Edited tests

`ANewCapacity.GivesNoVerdictIfALinksEndsAreReloadedInTurn` shares its reload with the new tests. It demands the same.

## A second reader

The list is whole. The shared reload raises the serial by a count that only grows, where it added 1, and doubles the same links. The test is as strict.

Eight cases on real routers, with 10 Mbit/s offered: a capacity lowered, added or removed by reloads 16 s apart, and one raised, lowered or added at one end only by a restart, also where that end has 12 links.
None gave any verdict but `congested`, on a link that was overloaded, and the longest gap was 0.47 s.
