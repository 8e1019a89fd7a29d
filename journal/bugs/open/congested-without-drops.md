# congested-without-drops: a liar can make a router `congested` that has dropped nothing

**State:** not reached.
**Known issue:** A router whose thin link holds summaries up calls itself `congested`, though its queues have dropped no packet. One faulty ingress can bring that about with 50 tiny packets a second, and traffic then leaves that router.

**How it showed.** It came with [the excuse for backlogs](../../decisions/summary-backlogs.md#cost). The runs' own checks count it as a failure.

**Cause.** What is excused without end must be public, and `congested` is the only word for that.

**To try.** Ration the segments that one ingress can open over a link, so that its summaries cannot fill it.

**Test.** `AnIngressThatUsesEverySegmentThroughAVeryThinLink.MakesNoRouterCongestedThatDropsNothing` is expected to fail.
