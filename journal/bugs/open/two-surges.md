# two-surges: a customer that once filled a link is starved by the next that does

**State:** partly fixed; the rest was tried and failed.
**Known issue:** Small customers share the loss of their own ingress's surge if together they need over a fifth of what the ingress gets on that link, or if it gets under about 0.3 Mbit/s there.

**How it showed.** Found by a tester, on real routers with no fault. A customer ran one TCP transfer of 5 s. Another then surged to three times the link, and the first, at 50 packets a second, lost 70% from then on. Without the transfer it lost only the first 1.5 s.

**Cause.** Within one ingress, customers are kept apart only because the one that surges is claimed, and so has another line. The transfer had earned the small one a claim too, for 10 minutes, and a line serves its packets as they come.

**Fix.** A claim ends if its customer loses a quarter to overflow, no worse than those beside it, and would fit with all that is ordinary into a fifth of what gets through. Its line is then beyond its floor, so the claim promised nothing.

**Tried.** Two customers that surge at once lose like everyone else, so nobody is claimed. To claim every customer that loses much [left true victims out for 8 to 44 s](../fixed/protection-wears-out.md).
Only a line for each customer would mend all cases, and a transit router cannot tell customers apart.

**Test.** `ACustomerThatOnceFilledALink.IsNotStarvedByTheNextThatDoes` loses 72% without the fix. `AClaim.EndsForASmallCustomerThatOnlyWaitsBehindASurge` shows the rule. `ASmallCustomer.IsNotStarvedByTwoOthersThatSurgeAtOnce` is expected to fail.
In the tester's case, on a transit link and on the ingress's own, the small customer now loses 1 to 2.5 s, and then nothing.

**Cost.** A dropper that pleads overflow can end a small victim's claim, by dropping a quarter of a much larger one's packets too. The larger keeps its claim, and the small one is claimed again once it is singled out.

**Second reader.** A tester ran real routers before and after the fix. With either, one surge costs a customer of 20 packets a second 70% for good if it goes to another egress: alone on its route, it is claimed into the surge's line (`ASmallCustomer.IsNotStarvedByOneSurgeToAnotherEgress`, expected to fail).
The fix made one case worse: three claims of a tenth of the link each end together and overfill the ordinary line, so a bystander that lost nothing loses 8 to 50%, in 5 runs of 5, while the three lose less than their former 72% (`AClaim.DoesNotEndForMoreCustomersThanTheOrdinaryLineHolds`). That is mended: when a claim ends, the others on its route are counted afresh.
No mend has been tried for the first; a lead is to compare a customer with all routes through the queue that dropped it.
Another tester ran the three claims again on real routers: one ended, and the bystander lost nothing after the first seconds. The other two stay behind the surge, and lose 75%.

## Since packets have ranks

**Fix.** A full line spares [low ranks](../../decisions/ranks.md). Both tests of `ASmallCustomer` now hold, with under 1% lost. The host's BGP is such a small flow too; that was not run with both lines of victims full.

**What is left.** Ranks are compared only within a line, and a claimed surge's line has four fifths of its ingress's share. `ACustomerThatNeedsAThirdOfALink.LosesNothingToASurge` is expected to fail, with 53%.
A line of under 3,000 bytes spares nobody, which is why the early end of a claim stays.

## Equal weights

**Tried, and taken back:** [the patch](two-surges.patch) starves streams on thin links. `seed-9002190` failed on 9 of its first 14 seeds, where 1 of 57 is recorded. Without the rule, 6 of 8 such seeds held again, and so did `seed-16000599`.

A line of claimed packets that offers over twice as much as its ingress's ordinary line weighs only as much as that. So the ordinary customers have half of the share beside a surge, and `ACustomerThatNeedsAThirdOfALink` holds.
To give the two lines equal weight always would take the four fifths from a true victim, which two tests of `Queue` demand. Rescued packets keep their weight in any case.

**What is no bug.** Customers that together need over half of the share lose packets beside a surge: they are above their fair part. A line of under 3,000 bytes still spares no rank, so there two customers that are both unclaimed share their loss.
