# stepped-far-end: a dropper clears the far end's counts by stepping its clock

**State:** partly fixed; the rest is impossible.
**Known issue:** A dropper that is an egress's only neighbour can hide the last 9 s of loss, or 24 s on a thin segment, by luring that router's clock to step before anyone has asked for its counts.

**How it showed.** A router dropped all of a thin stream for 30 s, with no verdict at all. It withheld the summaries, and then showed the egress a false time and the true one.

**Cause.** A step clears all counts, and the other end settles everything before `counted_from` without a debit: up to 39 s for the price of one outage.

**Fix.** If an opening had gone unanswered while all links were up, and the far end then loses its counts, the segment is `unstable`. A far end that really dies is known to be down before its answer is overdue.

**What is left.** Before the first opening nothing is overdue, and the judge sees just what a restart of the far end shows it. To debit that would give a verdict for each restart. It costs the dropper an outage of its ration.

**Test.** `ADropperThatStepsTheFarEndsClock` had no verdict on three seeds, and now has one in time. `AnAccount.IsNotClearedByADropperThatMakesTheFarEndForgetAtOnce` is expected to fail.

**Cost.** Eight bytes for each segment.

**Second reader.** A tester tried to make the new rule strike a far end that is correct. Real routers hung for 9 s at dead times of 250, 500 and 2000, ran for 3 ms in every 150, or had a frozen disk, and were then killed and restarted. None gave a verdict. The luring of a clock was not played.
