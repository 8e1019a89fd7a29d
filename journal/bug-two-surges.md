# two-surges: a customer that once filled a link is starved by the next that does

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A small customer shares the loss of its own ingress's surges if two or more customers surge at once, or if it was a victim in the last 10 minutes and the surge goes to another egress.

**How it showed.** Found by a tester, on real routers with no fault. A customer ran one TCP transfer of 5 s. Another then surged to three times the link, and the first, at 50 packets a second, lost 70% from then on. Without the transfer it lost only the first 1.5 s.

**Cause.** Within one ingress, customers are kept apart only because the one that surges is claimed, and so has another line. The transfer had earned the small one a claim too, for 10 minutes, and a line serves its packets as they come.

**Fix.** A claim ends if its customer loses a quarter to overflow, no worse than those beside it, and would fit with all that is ordinary into a fifth of what gets through. Its line is then beyond its floor, so the claim promised nothing.

**Tried.** Two customers that surge at once lose like everyone else, so nobody is claimed. To claim every customer that loses much [left true victims out for 8 to 44 s](bug-protection-wears-out.md).
Only a line for each customer would mend all cases, and a transit router cannot tell customers apart.

**Test.** `ACustomerThatOnceFilledALink.IsNotStarvedByTheNextThatDoes` loses 72% without the fix. `AClaim.EndsForASmallCustomerThatOnlyWaitsBehindASurge` shows the rule. `ASmallCustomer.IsNotStarvedByTwoOthersThatSurgeAtOnce` is expected to fail.
In the tester's case, on a transit link and on the ingress's own, the small customer now loses 1 to 2.5 s, and then nothing.

**Cost.** A dropper that pleads overflow can end a small victim's claim, by dropping a quarter of a much larger one's packets too. The larger keeps its claim, and the small one is claimed again once it is singled out.
