# Suspects, and where a victim may go

## The problem

Without reservations a victim has two defences: its packets are protected, and it leaves. Both cost something on an honest day, because a full link
looks like a dropper. The first version of this design left at once and for good. Victims then starved on thin detours beside an empty link, and
honest storms moved traffic back and forth. The rules for going back had also grown: dares, a memory of starving, and a list of doubted queues.

We judged each option by random scenarios, and by every file in `tests/sim/regressions` on its own seed and three others. Those files are thin, overloaded meshes.
Two designs that differ in nothing that matters still differ by about five failures in 620, so smaller differences below mean nothing.

## What stands

1. **Suspects are routers**, kept for each egress. One that was merely on a troubled route is avoided if that is free. One near the trouble is avoided.
   One whose trouble goes on outweighs a drain or another router's verdict.
2. **Traffic that loses 40% may try a suspect again after 12 s.** If it is harmed again, the pause is four times as long.
3. **Nothing moves to a route that cannot carry it.** To leave a suspect is worth twice the present loss.
4. **A queue that keeps dropping protected packets is doubted**, unless its link is overloaded. Six are enough if the packets beside them arrive. Each bucket then leaves when a probe has found room.
5. **A link is shared four to one between victims and all others**, and then by ingress within each. Markers are never dropped.
6. **Loss that a whole route shares is protected only if there is no way round** and it fits its floor.
7. **A router is a suspect when a second of its links fails the same traffic**, as soon as a crash is ruled out.

| failures | 27361cb | now |
|---|---|---|
| random scenarios with attackers | 12 of 3,000 | 0 to 3 of 600, in each of five runs |
| without | 5 of 500 | 0 or 1 of 200 |
| regression files, four seeds each | 30 of 456 | 19 to 23 of 620 |

The checks changed between the two, in both directions: see [check-review.md](../runs/check-review.md).

## What lost

| option | what happened |
|---|---|
| Notes that tell each ingress its fair share | No fewer failures, 0.2 points more loss, more reordering |
| No copies over full links | The attacker of `long-flows` and `one-customer` was never named |
| Protect every flow that loses | `long-flows` held on 2 seeds of 6, with up to 17% settled loss. Without it, on 6 |
| Protect even loss wherever it fits a floor | In a storm nearly all fits. A stream of `one-customer` was out for 51 s, and `rolling-upgrade` held on 2 seeds of 10 |
| A weight for each protected line | Many thin ingresses all went first, so honest queues dropped a victim that asked for 56% of the link |
| Victims and others one to one | Streams lost 23.9% against 22.2%, and 17% of a calm GEANT's packets were reordered |
| Loss at the ingress's own queue makes no victim | 42 failures against 22 |
| Markers may be dropped | 28 against 21, and 13 random scenarios against 8 |
| A pause of 6 or 8 s | More victims stayed with an attacker for 30 s |
| Any second failure of a router's links counts | Both links of a router that pauses fail together. `rolling-upgrade` held on 5 seeds of 10 |
| Trace a protected packet's drop even if the far end vouches for it | 15 failures of 312 at one trace in 4 s and 21 to 26 at one a second, against 11: traces fill thin links |
| Leave a doubted queue at once if its link has room | 13 to 26 of 312 against 11 |
| The ingress's own queue drops from its largest customer | 12 of 312 against 11. Thin streams gained, and large ones lost |
| Half the queue while a link is offered twice its capacity | Less delay, but longer gaps, and an impostor could draw a victim away |

These had no effect that we could measure, and were deleted: a charge on a suspect's siblings, a price for unanswered probes, a price for `congested`,
splitting a bucket before it looks, and blaming only the old suspect when trouble comes beside one.

## Wrong guesses

- That most failures of the first version were its own. Most came from a check that took `congested` for an exclusion.
- That buckets at risk should always search first. Those that had gone back to a suspect looked in vain in every round, and left no search for those that starved:
  the mesh stayed at 74% loss beside an empty route.
- That a victim stays long enough to be tested. On 2 seeds of 31 the loss itself moved `needle`'s victim first, and it came home to the attacker 20 or 30 s later.
- That 32 claims for an egress were plenty. In a storm newer ones pushed out the victim's of `one-customer`, on 4 seeds of 11. Now the idlest gives way.
- That a far end's word was worth something on a thin link. One datagram of 314 bytes made a link of 250 kbit/s read as full.

What still failed after this, and its mends, are in [last-faults.md](last-faults.md).

## Corner cases

Details that [the manual](../../docs/reference/policy.md#suspects) leaves out, as they stood at `010bce74`.

A level falls to 1 after 20 quiet seconds, and is forgotten 10 minutes later. A conviction clears those that are too far from the culprit to be its accomplices. Suspects are kept on disk, and are of level 0 or 1 after a restart.
A suspect that also lies inside a `lossy` segment is avoided for every egress. For that, an egress counts as a suspect if the trouble on the way to it was as near as level 1 asks.
Among ways with as many suspects, one that avoids the links by which they did harm goes first. For an egress that has suspects, what is `unstable` weighs as much as eight routers of level 0.

**Victims.** The ingress protects a customer's packets to one egress for 10 minutes, once one of them is lost unexplained on a suspected route. That customer is *rescued*.
So is TCP or UDP marked CS6 from one of the host's own addresses: its routing daemon. That is only protected for 10 s after a rescued customer has lost a quarter to overflow. The firewall leaves that mark only on what a program there has sent.
It also protects a customer or a flow that is *singled out*: it loses over 1.25%, on six occasions 250 ms apart, and three times as many for each that arrives as the rest of its route.
At nine times, three occasions will do. A customer need not lose more than the rest if it is most of the route, or the rest loses under 1.25%, or all that goes that way to the egress would fit within its floor.
A claim ends early if its customer loses a quarter to overflow, no worse than the rest, and would fit with the route's ordinary packets into a fifth of what gets through.
There are at most 32 victims for an egress, of which the idlest gives way, and expedited packets stay expedited.

**Links that keep failing.** A link that is down needs no excuse, so the penalty counts its failures. An
ingress does not wait for that: it leaves a router once two of its links, or one twice, have failed under the packets for one
egress, further apart than one crash explains. A failure does not count if one end lost all its links at once, or can no longer be reached. A router that cannot write its ledger advertises all its
links as down, and closes them 0.3 s later, when the traffic has left.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Suspects":**

A router also becomes a suspect once two of its links, or one twice, have failed under the traffic within 20 s, and neither failure is a crash. In a storm the ingress waits 3.45 s instead of 1.15 s for that, if an end of the link has not advertised since. A suspect inside a `lossy` segment is avoided for every egress.
