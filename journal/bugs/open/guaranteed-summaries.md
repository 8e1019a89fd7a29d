# guaranteed-summaries: thousands of protected segments on a thin link make sound ones `lossy`

**State:** not reached.
**Known issue:** A link must carry the summaries of guaranteed packets within 50 s, or their segments become `lossy`. One faulty ingress can open enough of them: 6,400 on a link of 0.7 Mbit/s.

**How it showed.** It is what [the excuse for backlogs](../../decisions/summary-backlogs.md) left, and stood in the limits with no test. In the simulator four sound segments then get a verdict within 80 s. With 3,600 segments, one or none does.

**Cause.** No backlog excuses packets within their guaranteed rate, or a dropper could plead one.

**To try.** Guarantee a rate to only as many segments as the link can carry summaries for.

**Test.** `AnIngressThatSpreadsProtectedPacketsOverEverySegment.GetsNoneExcludedOnAThinnerLinkEither` is expected to fail.
