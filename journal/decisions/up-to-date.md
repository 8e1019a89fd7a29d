# One answer to "am I up to date?"

**Decision.** `router/history` alone says whether a router may seal, answer and vouch. It reads no date, and counts no router that has no history. [The manual](../../docs/reference/policy.md#history) has the rules.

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

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `recovery.md`, "Other waits":**

Forwarding goes on through these. [The policy](../../docs/reference/policy.md#other-waits) has the rules.

| after | a router | until |
|---|---|---|
| a pause of over 1.15 s | is `catching_up` | its neighbours have answered, which takes a round trip, or 1.15 s more if some are silent |
| a pause in which its clock stood still | dates its status (`mesh_time`) and metrics (`tallymesh_as_of_timestamp_seconds`) before the pause. They speak of that time, so compare it with another host's | it has met a neighbour that ran on |
| a start with a store that may be old | convicts nobody by witnesses, as it may have lost a pardon | all its neighbours or more than `f` have sent their ledgers, others vouch for the conviction, or you run `tally resume` |

**From `policy.md`, "History":**

**Refused records.** A verdict or pardon that rests on a key which `operator.pub` lacks is forged, or that file is out of date. For the rest of that session, the link counts as carrying no records. A router neither seals, answers nor vouches while:

- it has refused more than `f` neighbours, or all that it has exchanged ledgers with; or
- no `f` routers are at an end of every refused link that separates it from the rest;
- the remaining links bring it the records of under half of its partition, and it has no history, or no remaining neighbour has one. If its map lacks a certificate, the partition counts as the whole mesh; or
- they bring it under half, its `operator.pub` has a retired key, and a router that refuses the rest says that it has no history, or has been shown its key's retirement. A convicted router's word does not count.

If a neighbour shows that the key in its `operator.pub` has signed its own retirement, it reckons the first two with an `f` of 0.

It notes the wait on disk, so a restart does not end it. Without such a retirement, a liar cannot hold up a router with a way round it to most of the partition. Until the operator's key is first replaced, nor can it hold up two correct neighbours that have their histories.
