# stepped-far-end: a dropper clears the far end's counts by stepping its clock

**State:** open.
**Known issue:** A dropper that is an egress's only neighbour can hide half a minute of loss, by luring that router's clock to step.

**How it showed.** A router dropped all of a thin stream for 30 s, with no verdict at all. It withheld the summaries, and then showed the egress a false time and the true one.

**Cause.** A step clears all counts, and the other end settles everything before `counted_from` without a debit: up to 39 s for the price of one outage.

**Not yet attempted.** Leads: debit a voided interval whose openings went unanswered while all links were up; and do not save up intervals while traffic draws no reports.

**Test.** `ADropperThatStepsTheFarEndsClock` is expected to fail on three seeds. Its controls pass.
