# lagging-judge: a judge that is short of CPU lets a small dropper go

**State:** partly fixed; the rest was not reached.
**Known issue:** A router that keeps pausing for 0.1 s, sheds packets, or is amid routers that are short of CPU gives a dropper no verdict unless it drops 1% in every interval for 45 s, not counting those in which an end of the segment stood still for 0.5 s; amid such routers, it takes over a minute if the dropper calls itself `congested` late.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** So small a loss is only a strike, and `Penalty::is_fit_to_judge` counts none from a time in which the router lagged, however long that lasts.

**Fix.** Waits of 40 ms make no packet expire. So a loss that the far end has counted is now held against the segment, unless the judge has also paused, shed packets or seen a storm. The same now holds for five questions that go unanswered, as such waits do not add up to 15 s.
And no shortage excuses a segment that loses 1% in each of nine summaries running.

**What is left.** Under a graver shortage [sound segments do lose packets](collapse-at-640.md), which is what the excuse is for. So a dropper that leaves out one interval in nine, or stops after 30 s, goes free there.
A shorter run was weighed against the logged debits of 640 processes: 3 sound segments lost 1% in six intervals of seven, and 86 when half the cores were taken away. With nine, none has had a verdict.

**Tried.** Five summaries running in place of nine. Both tests that are expected to fail then had their verdict, but a sound router that stalled for only 29 s, two links from its judge, got a segment called `lossy`. It is not kept.

**Thin segments.** A saved-up summary has a count for each interval. It counts for as many of its last intervals as have *each* lost 1%, so one stall still stands for one.
`...OnAThinSegment` now has its verdict within the minute, and `ALossJudge.CountsASavedUpSummaryForAsManyOfItsLastIntervalsAsHaveEachLost` shows the rule.
With a prototype, a sound router that stalled for 29 to 44 s, at 10 to 100 packets a second, got the same verdicts as without it in 21 runs. A dropper that calls itself `congested` late was not tried.
A second reader paused sound routers of a route of 5 to 100 packets a second again and again, for up to 44 s. There was no verdict in 122 simulated runs, or in 3 on real processes.

**Test.** `ADropperThatBlamesItsWire.IsExcludedByAJudgeThatIsShortOfCpu` had no verdict in 82 s, and now has one within the minute. So has `ASilentDropper.IsExcludedByAJudgeThatIsShortOfCpu`, and `ADropperWhoseJudgeKeepsPausing.IsExcludedWithinAMinuteIfItGoesOn`. `IsExcludedThoughItStopsAfterHalfAMinute` is expected to fail.

**Cost.** A judge that lags a little now treats a neighbour that loses packets for lack of CPU as any other judge does.

**Second reader.** A tester let all four routers of a busy route run for only 5 ms in every 55, and 10 in every 95, for a minute. No packet was lost, and there was no verdict. That was with twelve processes, and no dropper.

Another tester let three idle neighbours of a judge lag, as real processes. A router that dropped 20% of a stream within its floor, and called itself `congested`, had no verdict in 112 s, and one after 24 s without the laggards:
loss within floors is only ever a debit, and `watch_lasting_loss` is not told of it. One that declared itself late was excluded after 63 s, and one that dropped 2.5% of 20 packets a second never, as chance leaves out an interval.
Loss within floors now counts as lasting loss too, so `ADropperAmidAShortage.IsExcludedWithinAMinuteThoughItCallsItselfCongested` holds: 46 s in the simulator.
At 100 packets a second it took 66 s, as a thin segment's first summary saves up intervals and counted as one. That is mended: see above.

A tester found that `...ThoughItCallsItselfCongested` only lost its mark. In the simulator, a dropper that lagged too was `unstable` after 46 s, and its victim, which had another way, lost nothing in the two minutes after.

**Weighed again,** with the rule that a segment's loss is not forgotten: see [patient attackers](../../decisions/patient-attackers.md#what-the-rule-does-not-reach).
