# One answer to "am I up to date?"

**Decision.** `router/history` alone says whether a router may seal, answer and vouch. It reads no date, and counts no router that has no history. [The manual](../docs/policy.md#history) has the rules.

## The problem

Testers found six ways to a seal, or to "No verdict is in force" with status 0, at a router that lacked a conviction. Three came from guessing an absence, and one each from the order of two writes, from a mark that named no mesh, and from a refused record.

## Absence

| option | what it gave |
|---|---|
| Store the guess | Mends [the second restart](bugs/second-restart-vouches.md), but not [a slow host](bugs/slow-host-hides-its-absence.md). Not built |
| Time the stop by the monotonic clock, in the mark | A conviction takes about a second, so no length is safe. Not built |
| **Every start, pause or time alone is an absence** | Nothing has to be stored, so nothing can be lost. It also mends the lone router of [empty-pair-votes](bugs/empty-pair-votes.md) |

An absence must end without the operator when a whole mesh has restarted and one router stays off. The old rule counted heads, so empty disks could be the majority. Now only routers that advertise a history count, and they must stay joined until their records have crossed. So the router holds whatever half of the mesh held.

## Refused records

| option | what it gave |
|---|---|
| Wait after any refusal | One forged record stops a router. Not built |
| Go on if another neighbour has sent nothing of the kind | A leaf behind the router is such a neighbour, and can know nothing. The leaf also seals. Not built |
| The map decides, and that neighbour must have a history | 2 of 60 random runs sealed nothing: a liar forged a record after a power cut, when no router has one |
| **The map decides** | Those two hold. A site with old files waits as a whole. [One case is left](bugs/stale-majority-seals.md) |

## Costs

- A router that has rebooted, and reaches only routers that were stopped, paused or alone, waits 3 s. If those are no more than half of the mesh, and some router is missing, it waits for the cut to heal or for `tally resume`. Forwarding does not wait.
- One short message on each link when a router's standing changes. An absent router's advertisement is 3 bytes longer, and after a pause of the whole mesh each may send one more.
- While any router advertises a refusal, each walks its map twice, at most twice a second, and only when the map has changed.

## Edited tests

Each demanded that a router vouches although it was stopped or alone, or runs although it has refused a conviction.

| test | now |
|---|---|
| `AnEmptyDiskBesideOneThatWasKept` | `AnEmptyDiskBesideOneThatWasStoppedForAMoment`: no seal behind the cut, and as many as before in all, once it heals |
| `AnEmptyDiskTwoHopsFromOneThatWasKept` | The kept router is cut off for those 5 s, with other neighbours, in place of being stopped. The same checks |
| `ARouterThatWasStoppedForLong.PassesOnTheWord…` | The router that stays up has a neighbour. The same check |
| `test_behind.py -k until_it_meets_the_mesh` | Four routers of seven come back, in place of one. The same checks |
| `test_own_keys.py`, the wiped router after a rotation with a gap | It must be `catching_up`, with the alarm and no seal |
| `ARouterThatHasRunOnBehindACut` | Was expected to fail, and must pass |
