# seal-gaps: a start or a stall stops a router's seals for 21 s

**State:** not reached.
**Known issue:** After a start, a full disk, or a stall of 0.5 s, a router seals nothing for 21 s, and never seals the 20 epochs that were open. One that stalls every 20 s seals nothing at all. Those epochs are compared with nobody's, so promise 4 is not checked for them. Rows 18 and 69 of the promises allow 15 s.

**How it showed.** It came with [the wait of 20 s](../../decisions/seal-wait.md). 0.3.0 sealed after 4 s. The checks were eased to fit: row 18 and the audit allowed 32 s, and row 69's "at once" 21 s. [They are back](../../runs/strict-again.md), and name this bug.

**Cause.** A router that was away may hold a record that it has not passed on, and that record needs the whole wait to cross the mesh. So it gives up every open epoch.

The same wait keeps more records. A liar can have 116 versions of one slot stored, where it was 48. And a dead key's accusation of its accomplice's link is stored while its pardon's epoch is open.

**Weighed.** To seal the open epochs after all, once the wait has passed again. That would have them compared, but no sooner. It has not been built.

**Test.** These are expected to fail: `RoutersThatWereOnlyStopped.SealAgainAtOnce`, `ARouterThatStallsNowAndThen.GoesOnSealing` and `ARouterThatCrashes.SealsEachEpochThatBeganDeltaBefore`, each of which also bounds the gap.
So is one check each of `AnAuthorThatDatesEveryVersionFarAhead.MakesARouterKeepFew` and `ARogueWithADeadKeyBesideItsOwn.GetsNoCorrectRouterConvictedByOneWithAnEmptyDisk`.
