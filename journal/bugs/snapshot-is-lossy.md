# snapshot-is-lossy: a router that was resumed from a snapshot gets sound segments called `lossy`

**State:** tried and failed.
**Known issue:** A router that is resumed from a snapshot of its memory, and not restarted, can get sound segments and routers called `lossy`, and can log an epoch twice: restart `tallyd` after a restore.

**How it showed.** A tester put back the memory of real routers, nine times in each of two runs. That gave 10 and 7 `lossy` verdicts, one on a healthy router as a whole, though only 220 and 355 of 105,000 packets were lost.
In each run a router also logged one epoch twice. Nobody was [blamed](snapshot-accused.md). In a row of three, a rollback of the ingress by 20 ms to 5 s shows it in 6 cases of 6.

**Cause.** Its sessions end, but it keeps its boot id and its counts, which lack some packets. So more arrived than was sent, and `Accounts::compare` debits the whole span.

**Tried.** Two changes to that rule; neither was kept.

1. No debit if the far end's summary is `blind`. The six cases then have no verdict, and 40 tests of summaries and alteration pass. But every repeat is `blind`, so by reading, a router that swallows each first opening could hide its loss by inventing packets.
2. If a link of the segment has failed since the span began, the mismatch counts as a failure. The six cases are then `unstable`, and 46 such tests pass. The tester's case gave no `lossy` in one run, but 15 `unstable` verdicts, one on a router as a whole.
   That is milder, but no cure, and an alterer could have it too by resetting a link. The pinned scenarios were not run with it.

The cure is for the router to start afresh, as when its kernel reports the restore. But it has only a neighbour's word that it was rolled back, and one neighbour could then reset all of its links at will.

**The epoch.** A router that is rolled back across a seal has forgotten it, and reaches the next seal before any neighbour need have told it. In the one case that was looked at, both seals had the same set. No fix was tried: it would have to read its disk before each seal, which a snapshot of the whole machine rolls back too.

**Test.** `ARouterThatIsResumedFromASnapshot.GetsNoSoundSegmentCalledLossy` is expected to fail. The epoch has no test.

**Cost.** None.
