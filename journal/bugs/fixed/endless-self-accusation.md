# endless-self-accusation: one rogue filled every ledger, stalled it, and stopped the sealing

**State:** fixed.

**How it showed.** A rogue kept the openings of a correct router, and signed second answers to them at will. That far end explained them all, so nothing shorter was named. One late accusation every 2 s left 1 epoch sealed in 48 s.
A Harrowgate hub has 11,031 such segments to five far ends. With those stored, one more held the ledger for 1.9 s.

**Cause.** Only routers that are next to each other could be named, so segments with the same ends were never summed up. And the excluded set took quadratic time in them.

**Fix.** A finding may have gaps. `accused:x:*:*:y` follows when no f routers between the two explain the accusations, and replaces them all. That bounds the accusations in force by f and k, whatever the map.
The excluded set looks parts up in place of scanning, the search leaves out what is replaced, and a router neither relays
nor counts as late what it was holding back and is now replaced.

A rogue could still date the finding 20 s ahead, and have earlier accusations stored until then. With k = 3, one simulated link let 6,206 of 15,600 through in that time, and the rogue can begin again with each of f far ends.
With 30,000 in a ledger, a call took 0.2 to 0.8 s. Nobody signs the epoch of blame, so after 256 such records since its boot a router gives the blame that it has the epoch of the newcomer, floods that, and refuses the newcomer.
The sender could have sent just that, so agreement is as it was. The same link now leaves 260 records. Below 256 nothing changes.

Each accusation that came late before the finding still skipped epochs, and a large f takes many. Now its two ends are [deferred](../open/late-author.md) as a late author is, and the seal holds `accused:x:*:*:y` in place of their accusations.
Accusations that come while the disk is still writing the grounds of a finding are kept too. Five far ends with k = 3, in sorted order and 32 to a write, left 5,931 records, and the longest call took 0.07 s.

**Tried.** A router gave a fresh epoch to a late accusation that came from one of its own ends, outside an exchange of ledgers. That made the case with f = 7 pass, and let one rogue split an epoch, so it was taken out.
On the line x, a, y, b, the rogue x handed a its accusation of the segment to y just in time. It came late to b from y, which is correct and an end too, and a and b sealed differently. That was at 2 of 50 moments within a second, and at none without the change.

**Test.** `HarrowgatesLedger.IsNotStalledBy*` count search steps and verdicts, where they measured real time. The first case had 11,031 verdicts and 499,333 steps for one more, and now has 5 and none.
`ARogueThatKeepsAccusingItselfLate.StopsNoSealingForLong` seals 37 epochs of 48, and 1 without the fix. It was changed: it took the fewest epochs of any router, and one of them was switched off for the first 20 of its 48 s.
That router now stays up, and the limit of 24 is the same. `...AtALargerF` failed until the deferral.
For findings dated ahead, these failed without the fix: `...DatedBeforeTheFindingsThatReplaceThem` (which lost its mark), `HarrowgatesLedgerWithLongerSegments.*` (29,303 records, now 758),
`TwoRoguesThatDateTheirFindingAhead.*` (1,321 and 10 epochs sealed, now 259 and 21) and `AccusationsDatedBeforeTheBlameThatReplacesThem.*`, which tries random orders. Also `ASession.HoldsBackNoAccusationThatAFindingHasReplaced` (seen to fail without the fix), `tests/core/gaps_test.cc`,
`tests/incident/gaps_test.cc` and `tests/checker/test_gaps.py`. The durability check and the audit now know that a verdict with gaps stands in for those that it replaces.
Random seed 1014718, which failed in this way, now holds. No finding with gaps arises in it, so that may be chance.

**Cost.** The evidence format has `*` in a claim. Old files stay valid. An older `tally-verify` refuses a file with gaps. A verdict with gaps bars every way of that length between its routers,
one of which is faulty. In a file's name the star is `_`. Blame that is brought forward counts up to 24 s sooner, and is written and flooded again for each step.

**Second reader.** Broke the routing: a verdict with gaps could leave a correct router with no route, though correct routers led to it, as the search took away one link and then met the next way from the same far end.
It now also goes round that end, at one more search or a few where a barred segment cuts a router off (`Paths.GoRoundTheFarEnd*` and `Paths.ExistThroughTheGaps*` failed before). Random accusations in opposite orders blamed no set of
correct routers, lost no conviction and left the same sets. With real processes, `explain`, `agree`, the page, the export, `tally-verify` and a pardon all read such a verdict rightly (`tests/e2e/test_verdict_with_gaps.py`).
The edited tests caught the bugs planted for them. The durability check and the audit let `x:*:y` stand in for segments of any length, and now match place by place.
Another reader read those two mends. The search ends, as each round bars a router that the last one passed through; and both checks are stricter than before.

A third tried to break the bringing forward of blame, and could not. With some routers past their 256 and others just restarted, an accusation 1 to 500 ms before its epoch split none in 27 runs (`...SplitNoEpochBetweenRoutersThatHaveRestartedAndOthers` keeps three).
Blame can be dated into a closed epoch, as its sender could have done: the router then skips the open ones, and seals none again. It waits while the router starts, and nothing is refused for it while a pardon is being written (`ALedgerThatBringsBlameForward.*`).
The test that lost its mark makes the same demand as before, and fails with the limit of 256 taken away.
A tester read the deferral of two ends, and found no fault; `...AtALargerF` makes the same demand without its mark. No attack of this kind was run on real processes.
