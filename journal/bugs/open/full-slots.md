# full-slots: a verdict that found no free slot was forgotten

**State:** partly fixed; the rest was tried and failed.
**Known issue:** Faulty routers can put off a verdict by 30 s, by making the judge fill its slots with verdicts on decoys, of which one begins with the same link.

**How it showed.** A router dropped everything for 30 s, and was never excluded. Just before the first debit it made its judge declare 32 decoys.

**Cause.** No slot had rested, so the ledger refused the verdict, and the hold-off ignored that.

**Fix.** The verdict is kept until the ledger takes it, or its probation ends. The one that has waited longest goes first, and a refusal ends the turn.

**Test.** `ADropperThatFillsItsJudgesSlots`: no verdict on the dropper without the fix (seed 1); with it, one in time on three seeds. `AHoldoff.GivesAFreeSlotToTheVerdictThatHasWaitedLongest` guards the order.

**Cost.** None.

**Second reader.** The first mend tried every waiting verdict again each second, and each try searches the slots for a merger: a hub with thousands would have stalled (read, not shown). Hence the queue.
It gives no verdict that the account had not reached. But behind the decoys of two routers a verdict waited 60 s.

Another reader broke the queue twice. A verdict that the ledger never takes, as on a link that is no longer certified, held up all behind it for its whole probation; it now steps aside (`KeepsNoVerdictWaitingBehindOne...`).
And new decoys took slots that had just rested, ahead of the queue (`GivesNoSlotToDecoysThatComeJustAsItHasRested`). Both tests failed before. The test of the order had a verdict that came first by its ids anyway; now it comes last, and the test fails without the queue.

A third read those mends. While the head of the queue finds no slot, a verdict that needs none, as it only raises `unstable` to `lossy` in its own slot, waits too (read, not shown). The segment is excluded meanwhile.

**Second fix.** Verdicts that queue are merged before they take slots, each of which would then have to rest. Decoys hold a faulty router, so they need only a few slots for each of those.
`AHoldoff.FindsASlotInTimeBehindTheDecoysOfTwoRouters` now passes, and behind seven routers' decoys a verdict waits for one rest. That it need not wait at all is the check of `WaitsForOneRestAtMostHoweverManyRoutersMakeDecoys` that is expected to fail:
the rest is what bounds the flooding.

**Tried.** To keep slots in hand: once only 16 are ready, or 24, a verdict that shares a router with an earlier one is merged at once. Behind the test's seven routers the verdict then waited under 2 s.
But 40 decoys through two faulty neighbours, with ways on that share little, still took all 32 slots, and the verdict still waited 30 s. With 16, eleven of the slots then held mergers on *correct* routers, which exclude sound ways; without the rule there was none.
Decoys that share a faulty router cannot be told from those that share a correct one until many are there. It is not kept.

A tester read the second fix, and found no merger that a full set of slots could not make before. It was not run on real processes.

**Third fix.** Each link has [a slot of its own](../fixed/flapping-links-shield-a-dropper.md), so decoys behind other links delay nothing: `AHoldoff.WaitsForNoDecoysBehindOtherLinks`. The tests of the queue now fill that slot first.
To end the rest, that slot would have to hold a verdict on the link itself, which covers every segment behind it. A liar three hops away could then have each of a judge's sound links excluded, so that was not built.

**Weighed again,** with the rule that a segment's loss is not forgotten: see [patient attackers](../../decisions/patient-attackers.md#what-the-rule-does-not-reach).
