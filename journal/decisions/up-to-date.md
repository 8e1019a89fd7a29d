# One answer to "am I up to date?"

**Decision.** `router/history` alone says whether a router may seal, answer and vouch. It reads no date, and counts no router that has no history. [The manual](../../docs/policy.md#history) has the rules.

## The problem

Testers found six ways to a seal, or to "No verdict is in force" with status 0, at a router that lacked a conviction. Three came from guessing an absence, and one each from the order of two writes, from a mark that named no mesh, and from a refused record.

## Absence

| option | what it gave |
|---|---|
| Store the guess | Mends [the second restart](../bugs/fixed/second-restart-vouches.md), but not [a slow host](../bugs/fixed/slow-host-hides-its-absence.md). Not built |
| Time the stop by the monotonic clock, in the mark | A conviction takes about a second, so no length is safe. Not built |
| Every start, pause or time without neighbours is an absence | It also mends a part of [empty-pair-votes](../bugs/open/empty-pair-votes.md). But in 2 of 96 random runs a router then waited for good, as an attacker kept resetting its links |
| **Every start, pause or failed disk is an absence** | Nothing has to be stored, so nothing can be lost |

An absence must end without the operator when a whole mesh has restarted and one router stays off. The old rule counted heads, so empty disks could be the majority. Now only routers that advertise a history count, and they must stay joined until their records have crossed. So the router holds whatever half of the mesh held.

## Refused records

| option | what it gave |
|---|---|
| Wait after any refusal | One forged record stops a router. Not built |
| Go on if another neighbour has sent nothing of the kind | A leaf behind the router is such a neighbour, and can know nothing. The leaf also seals. Not built |
| The map decides, and that neighbour must have a history | 2 of 60 random runs sealed nothing: a liar forged a record after a power cut, when no router has one |
| The map decides, for running routers too | Those two hold. But liars that cut a ring in two stop all its seals: 1 of 96 random runs, and one pinned scenario |
| **The map decides for a router without a history.** Any other waits only if it has no other neighbour, or `f` liars cannot account for the refusals | All hold. [One case is left](../bugs/open/stale-site-seals.md) |

## Costs

- A router that has rebooted, and reaches only routers that were stopped or paused, waits 3 s. If those are no more than half of the mesh, and some router is missing, it waits for the cut to heal or for `tally resume`. Forwarding does not wait.
- One short message on each link when a router's standing changes. An absent router's advertisement is 3 bytes longer, and after a pause of the whole mesh each may send one more.
- While any router advertises a refusal, each walks its map twice, at most twice a second, and only when the map has changed.

## Edited tests

Each demanded that a router vouches although it was stopped, or runs although it has refused a conviction.

| test | now |
|---|---|
| `AnEmptyDiskBesideOneThatWasKept` | `…ThatHasStayedUp` has the same checks, without the stop. `…ThatWasStoppedForAMoment` has the stop, and demands no seal until the cut heals |
| `AnEmptyDiskTwoHopsFromOneThatWasKept` | The kept router is cut off for those 5 s, in place of being stopped. The same checks |
| `test_behind.py -k until_it_meets_the_mesh` | Four routers of seven come back, in place of one. The same checks |
| `test_own_keys.py`, the wiped router after a rotation with a gap | It must be `catching_up`, with the alarm and no seal |

**Second reader.** Read each edit above, and those of `mark.pml` and its test. No check was dropped. The three that stopped a router demanded that it vouch unheard, which is the bug, and `…ThatWasStoppedForAMoment` now pins what that costs. Eight real routers of nine were upgraded from a01601c2. All were then paused, killed, rebooted or wiped at once, 28 times, with at least five marks kept. They always sealed again without the operator.
