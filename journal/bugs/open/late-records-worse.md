# late-records-worse: one late record stops the whole seals for 21 s

**State:** not reached.
**Known issue:** One record that comes late, as at the end of a partition, leaves 21 epochs without a whole seal at every router that it reaches, and one that is dated far ahead the 28 before its date. Routers still [seal the rest](../fixed/post-dated-verdict-stops-seals.md), each by itself, unless the record is a pardon, a finding or an accusation of a link. A liar can so stop whole seals for some 50 s before it is deferred, and for longer beside other faults. In 0.3.0 those figures were 4 epochs, none, and 10 s. Row 18 of the promises allows 15 s.

**How it showed.** It came with [the wait of 20 s](../../decisions/seal-wait.md), and with the fix of [verdict-missing-from-seals](../fixed/verdict-missing-from-seals.md). Three tests were eased to fit, and [have their old checks back](../../runs/strict-again.md).

**Cause.** A late record may have reached another router in time, so a router skips every open epoch that it counts for. Twenty are open now, where three were. [late-author](late-author.md) has how a liar is deferred.

**Test.** One check of each of these is expected to fail: `AnothersVerdictWithoutBlame.StopsNoSealByADateThatTheMeshHasNeverSeen`, `Routers.SealWhatAllVersionsOfASlotComeToWhateverTheirDatesAndOrder` and `TwoKeysThatFloodInTurn.GetNoCorrectRouterDeferred`.
