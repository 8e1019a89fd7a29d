# Branches: a version replaces only what its author has seen

## The problem

An author's `lossy` and `unstable` verdicts stand in 32 slots, and the version with the latest date won. That gave two wrong answers.

- An author with an old or empty disk outranked versions that it had never seen: [old-disk-lifts](../bugs/open/old-disk-lifts.md). Two fixes guessed from a head count and a timer when it had seen enough.
  `ALostDiskThatMeetsMostOfTheMesh` beat both.
- After the clocks went back, only the author could give a verdict a usable date. While it was away the verdict lay *dormant*, and traffic returned to the bad link:
  [seal-forgets-the-conviction](../bugs/fixed/seal-forgets-the-conviction.md).

The rule as built is in [the protocol](../../docs/reference/protocol.md#declarations). It deletes doubted slots with their head count and ten minutes, filling from the last slot down, signing anew after a step, and dormant declarations.
`era` is still read, for old stores, and a lifting of an old verdict repeats it.

## Rank

`model/branches.pml` has five versions, three starts and two branches to a slot. It holds, and fails without each part of the rule:

| option | what goes wrong | switch |
|---|---|---|
| one branch, as before | an empty disk overwrites a verdict | `ONE_BRANCH` |
| a lifting ranks by its date | a backup lifts the later verdict of the same branch | `LIFT_BY_DATE` |
| branches rank by chance or by the clock | old lifted branches evict a new verdict, though no disk was lost | `BY_CHANCE` |
| a whole store takes up whatever tag it holds | a backup is restored, and restarted once more: it is then whole, and forks the old branch | `STALE_TAG` |
| an author lets an evicted verdict go | an empty disk signs below branches that it has forgotten | `NO_REDECLARE` |

Two more were only argued. A random slot for each verdict makes a collision rarer, but fills all 128 places of every author with liftings, which never die.
A new branch at every start needs no tag on the disk, but then four ordinary restarts behind a cut, and not four reboots, evict a forgotten verdict.

A lifting first had the odd version numbers, as in the prototype. That cannot name a verdict of release 0.1.0, which has no number. So a lifting repeats its verdict's number, with the epoch for an old one, and sorts just after it.

The prototype lifted an earlier branch's verdict in the same instant as it signed the verdict that replaces it. That is two records in one slot's rest, and 32 such pairs are over the budget of relays, which no correct router may be.
Here the earlier verdict stays until its own probation ends, and the author prefers another slot. Two verdicts that share a slot are lifted 30 s apart.

## Dates

Once rank is free of dates, the plan was to let any holder bring a declaration forward, as it does blame. A relay could then make every correct author late. A second reader added a guard:
take such a date only if the signed one is over 20 s ahead of the receiver's clock. That guard has an edge. A liar signs a date just beyond it, and hands it to one router with an early date.
That router takes the early date. Its neighbours get it a moment later, inside the edge, and keep the signed one. They then seal different sets for some 16 epochs, and neither side has a late record. This was argued, and not built.

So no date is ever changed. A version counts for epoch T if its date is at most T, or over T + 24. That is a function of the signed record and T alone, so there is no edge, and a relay has nothing to say.
A version that arrives from over 20 s ahead counts for open epochs, and is late in its author's name, as a backdated one always was.

It costs two things.

- In the 24 epochs before its date comes round, a version waits, as any new one does for 4. Routing obeys it throughout. A verdict that outlasts the whole step back is missing from those seals, at every router alike.
- No horizon keeps far dates out any more. A version is kept if it stands in any epoch to come, so a liar can make a router keep 25 for each of four branches, and not 20 for a slot.
  They stay until their dates, where the 20 went within 20 s. `AnAuthorThatDatesEveryVersionFarAhead` holds it to that bound.

`Routers.SealWhatAllVersionsOfASlotComeToWhateverTheirDatesAndOrder` deals 20 random versions to a ledger that prunes as it goes, and compares each seal with what all 20 come to.

## What else it costs

A declaration has 12 more bytes. An author writes one more entry for its first verdict after a start that is not whole. Nothing is done for each packet, and a router that holds one version of a slot does one more look-up in a map when it prunes.
Three starts within a minute, each with a lost disk and each signing in the same slot unheard by the others, look like an author that gives a slot no rest. Its neighbours may then call their links to it `lossy`.

## Old stores

`tests/data/old-meshes` has a mesh of seven routers as each of four earlier versions left it, and `test_upgrades.py` starts today's routers on each. Blame, pardons, evidence and keys already opened whole.
The first version's `lossy` records did not: they were dropped. No router can check them now, so each author declares its own again, about a second after it has caught up, with a new probation.

A review listed code that is there only for old versions. All of it reads their files, but for five `reserved` lines of messages that are never stored, which are gone.

## Edited tests

| test | it demanded | it demands | why that is as strict |
|---|---|---|---|
| `ALostDiskThatMeetsMostOfTheMesh.*` | no readmission, as an expected failure | the same, and passes | only `known_bug` is gone |
| `AnOldDiskBehindACut.LiftsItsVerdictOnlyWhenItHasCaughtUp` | no lifting behind the cut, after a crash | the same, after a reboot | a kept disk stood for an old one. Only after a reboot is it still taken for one |
| `AFlooderThatHandsOnAnAccomplicesPast.*` | at most 127 records at s4, and the same number there as at m0 | the same limits, with the accomplice's own router deaf to the versions that are signed in its name | see below |
| `ALedgerOfTheFirstVersion.*` | a `link/` entry is erased, and is no damage | that of another author is. Its own is kept, and is no damage either | to erase its own lost the verdict |
| `RoutersWhoseLinks*.SealTheSameSets` | | | their helper was split in two, and plays the same scenario |
| `AnothersVerdictWithoutBlame.IsSealedOrNotObeyedWhenTheClockIsSteppedBack`, now `.IsObeyedAndSealedWhen…` | the seals equal what is obeyed | that, and the verdict is obeyed | it adds a demand |
| `.IsObeyedAndSealedWithoutABreakIfItsAuthorDatesItAnew`, deleted | obeyed throughout, no seal that lacks it, and sealed once the author has signed anew | the row above demands all three with no author. `.IsTakenFromFarAhead…` covers a router that lacks it | nothing is signed anew |
| `.IsObeyedAgainWhenItsTimeComes`, now `.IsStillObeyedAndSealedWhenItsTimeComes` | not obeyed after the step, and obeyed at its time | obeyed at both, and sealed at its time | the first half pinned the bug |
| `AVerdictThatItsAuthorMayNotDateAnew.*`, now `AVerdictFromBeforeTheClockWentBack.*` | the verdict is gone, and a new offence gives it again | it stays, can be lifted, and can then be given again, in the seals too | the first half pinned the bug |
| `Ledger.ReplacesItsOwnDeclarationThatIsDatedFarAheadForGood`, now `.LiftsItsOwn…` | obeyed, no lifting within 30 s of signing anew, and a replay does not undo the lifting | obeyed, and a replay does not undo the lifting, also an hour later | nothing is signed anew. `ADeclaration.IsSignedOnce…` still pins the rest |
| `ARestoredRouter.StillGivesVerdictsButNotInTheSlots…` | | | only its name changed |
| `.RedatesNothingBeforeItIsLevel`, now `.EndsNoUnseenVerdictAfterItsClockWentBack` | the mesh's verdict survives a step at a router that is behind | it survives a step, a new verdict and a lifting, at one that is level | more is done to it |
| `.LiftsOnlyWhatItHasSignedSinceUntilItTrustsItsSlots`, now `.LiftsWhatItHasSignedSinceBeforeItIsLevel` and `.LiftsOnlyTheVersionThatItHasSeen` | in doubt it lifts its new verdict and not its old one, and the mesh's survives | the same while it is behind. When level it lifts the old one, and the mesh's still survives | the refusal when level was the means, and the survival is the end |

The flooder's test failed on all of 12 seeds, with 131 to 141 records where there had been 117 to 120. The accomplice runs a correct router, which lifts the made-up verdicts, and s4 is its neighbour.
Such a lifting used to outrank all the made-up past of its slot, and so ended the flood there by accident. Now it ends one version, and more liftings follow, within the accomplice's own budget.
With that second source silent, the flood lasts to the end in every slot. The code before and after the change then stores the same numbers on each of six seeds: 109 to 114.

Three pinned scenarios flipped, as records are longer. Runs that failed, before and after: `fuzz-53` 19 and 17 of 20 seeds, `restarts-in-turn` 1 and 2 of 80, `seed-9001373` 2 and 0 of 20.

The fuzzer's hostile neighbour now draws a branch and a version too.

## A second reader

The list matches the commits, but for one edit. `Routers.SealWhatAllVersionsOfASlotComeTo…` came with this change, and later came to count only the author's records, which is what its bound is about.

- **The flooder's test had lost its first workload.** Its limit is for one source of records, so it was wrong once the accomplice's router became a second. But to deafen that router left its liftings untested.
  That scenario also failed a check that is not named above: at second 60, s4 held 45 records and m0 43. The last lifting comes at second 61, and from 69 on both hold 43.
  `.IsCutSoTooWhileTheAccomplicesRouterLiftsThatPast` plays the first workload again, for 90 s. It keeps the limit of 127 for all but that router's liftings (115 of 138), and allows two of those for each slot (23 in all).
- **`AnOldDiskBehindACut`** is as strict: a reboot is now what makes a kept disk unproven.
- The tests of dates demand more than they did, and the halves that are gone pinned the bug. The deleted test's three demands are in the one that replaces it.
- The tests of `ARestoredRouter` now compare the whole set of verdicts, where they looked for one.

The code meets the conditions that were set for it on rank, on eviction by epoch and on the lowest free slot. It needs none on dates that a holder changes, as no holder can.
A liar that fills all 32 slots with versions dated far ahead adds about 2 ms to each pruning (measured with 77 in a slot).

On seven real routers an author lost an `unstable` verdict, once to a backup and once to an empty disk. Behind a cut it then gave and lifted another. When the cut healed the forgotten verdict stood at every router, and its author lifted it 30 s later.

**The flooder's two tests,** by another reader, by reading only. The one with a deaf accomplice keeps every limit of 0.1.0, and also demands that there is no lifting.
The restored one has the old workload, and may still skip only two epochs. It is **less strict** than the old test in two ways. It allows 191 records in all, where that allowed 127: it takes off up to 64 liftings, counted as sent and not as stored.
And it compares the two ledgers at second 90, where that did at 60. Both follow from the new rule that a lifting ends one version. The flooder's own share has the old limit.
