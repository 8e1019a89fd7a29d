# snapshot-is-lossy: a router that was resumed from a snapshot gets sound segments called `lossy`

**State:** partly fixed; the rest is impossible.
**Limit:** A router that is resumed from a snapshot of its memory, on a host that gives nothing away, can log an epoch twice.

**How it showed.** A tester put back the memory of real routers, nine times in each of two runs. That gave 10 and 7 `lossy` verdicts, one on a healthy router as a whole, though only 220 and 355 of 105,000 packets were lost.
In each run a router also logged one epoch twice. Nobody was [blamed](../fixed/snapshot-accused.md). In a row of three, a rollback of the ingress by 20 ms to 5 s shows it in 6 cases of 6.

**Cause.** Its sessions end, but it keeps its boot id and its counts, which lack some packets. So more arrived than was sent, and `Accounts::compare` debits the whole span.

**Tried.** Two changes to that rule; neither was kept.

1. No debit if the far end's summary is `blind`. The six cases then have no verdict, and 40 tests of summaries and alteration pass. But every repeat is `blind`, so by reading, a router that swallows each first opening could hide its loss by inventing packets.
2. If a link of the segment has failed since the span began, the mismatch counts as a failure. The six cases are then `unstable`, and 46 such tests pass. The tester's case gave no `lossy` in one run, but 15 `unstable` verdicts, one on a router as a whole.
   That is milder, but no cure, and an alterer could have it too by resetting a link. The pinned scenarios were not run with it.

The cure is for the router to start afresh, as when its kernel reports the restore. But it has only a neighbour's word that it was rolled back, and one neighbour could then reset all of its links at will.

**Fix.** It takes that word from more than `f` neighbours, within 5 s and about its present boot id. A session whose ends remember different datagrams counts as that neighbour's word, whichever end noticed. One of so many is correct, so either it or this router was truly rolled back.
Starting afresh blames nobody. But it forgets the router's debits, so "all its neighbours" will not do where those are `f` or fewer: a dropper that is its only neighbour could clear them at will.
In a triangle with `f` = 1, rollbacks of the ingress by 0.4, 1 and 5 s each gave `lossy` and `unstable` without this, and give no verdict with it. No real router was rolled back.

`tallyd` also starts afresh if its mark names a later commit than the process remembers. It looks before it replaces the mark, and after each stall, so a turn pays only for reading the clock. That finds a process that was rolled back across a commit while its machine ran on.
`AStore.ShowsARollbackOnceIfItsMarkIsAheadOfTheProcess` tests the finding, with a mark that the test advances. A real router whose mark was advanced during a pause started afresh once, and a plain pause did not make it.

**What is left.** A snapshot of the whole machine holds the mark too. Neighbours notice only while their sessions last, and a router with `f` or fewer has too few. It may also seal before their word has come.

**The epoch.** A router that is rolled back across a seal has forgotten it, and reaches the next seal before any neighbour need have told it. In the one case that was looked at, both seals had the same set. No fix was tried: it would have to read its disk before each seal, which a snapshot of the whole machine rolls back too.

**Test.** `ARouterThatIsResumedFromASnapshot.GetsNoSoundSegmentCalledLossy` is expected to fail: its ingress has one neighbour. `StartsAfreshOnTheWordOfMoreThanFNeighborsAndNothingIsCalledLossy` fails without the fix, and `ANeighborThatFeignsRollbacks` is its control.

**Cost.** One short message after such a session. If more than `f` neighbours of a router are rolled back together, it starts afresh too.

**A second reader.** In a full mesh of four real routers with `f` = 1, the memory and the mark of the ingress, and then of a transit router, were put back by 0.3 s. Each started afresh once on its neighbours' word, no other router did, and there was no verdict.
A second rollback 10 s later made it `unstable`, never `lossy`. After the second or third it was `failed`, as its disk "does not answer". Neither the store nor the threads' registers had been put back, so that may be the method's doing; it was not traced.
On 11 real routers, pauses, crashes with old and empty disks, steps of the clock, one-way cuts and wires that lose, repeat and corrupt datagrams made none start afresh.
By reading, liars cannot: they are at most `f`, a word counts once for each neighbour and boot, and a session's key is needed to spoil it. But `f` lying neighbours can keep their words fresh, and then each true rollback of another neighbour clears this router's debits once.

## The second fix

To a resumed router, all the time since the snapshot is one stall. So an end names the intervals of its stalls beside its summaries, and [the account writes them off](../../decisions/late-news.md#snapshots) if they would bring a verdict. That needs no neighbour's word.

**Test.** `GetsNoSoundSegmentCalledLossy` has lost its mark. `GetsNoVerdictWhereverItStandsAndHoweverMuchItHasLost` rolls each of three routers back by 0.3 to 70 s. No real router was rolled back.

**What no fix can do** is in [the limits](../../../docs/reference/limits.md#what-no-fix-can-change). A router whose memory and disk are both put back has the inputs of its past, bit for bit, and seals the same epoch again.
And a rollback that shows as no stall of 250 ms leaves the same summaries as a neighbour that replaces packets and resets its link, which promise 2 must exclude.

**The argument, checked.** For the epoch it stands, though not because the disk is rolled back too: a router could ask its neighbours before each seal. But the snapshot can be taken between their answer and the seal, and no input then comes before the second one.
`SealsNoEpochTwiceOrAtLeastWithTheSameSet` is expected to fail, and first asserts the same set. By reading, another set needs a record that was lost with over 20 s of memory, and no correct neighbour that runs on: that is [old-pair-votes](old-pair-votes.md).
A second rollback within minutes is not beyond a fix, as a correct end names its stall and a dropper in between cannot. It looks only like a true pause of which a dropper makes use, so its verdict is the price of the ration. That is no proof, so it is a known issue of its own: [second-restore-is-lossy](second-restore-is-lossy.md).
