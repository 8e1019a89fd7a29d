# lagging-judge: a judge that is short of CPU lets a small dropper go

**State:** partly fixed.
**Known issue:** A router that is short of CPU gives no verdict on a dropper that withholds its summaries, and none on any dropper while it also pauses for 0.1 s, sheds packets or sees a storm.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** So small a loss is only a strike, and `Penalty::is_fit_to_judge` counts none from a time in which the router lagged, however long that lasts.

**Fix.** Waits of 40 ms make no packet expire. So a loss that the far end has counted is now held against the segment, unless the judge has also paused, shed packets or seen a storm.

**What is left.** A router that lags may have the answer waiting in its own inbox, so silence shows it nothing. And under a graver shortage [sound segments do lose packets](storms.md), which is what the excuse is for.

**Test.** `ADropperThatBlamesItsWire.IsExcludedByAJudgeThatIsShortOfCpu` had no verdict in 82 s, and now has one within the minute. `ASilentDropper.IsExcludedByAJudgeThatIsShortOfCpu` is expected to fail.

**Cost.** A judge that lags a little now treats a neighbour that loses packets for lack of CPU as any other judge does. That was not measured with 640 processes.

**Second reader.** A tester let all four routers of a busy route run for only 5 ms in every 55, and 10 in every 95, for a minute. No packet was lost, and there was no verdict. That was with twelve processes, and no dropper.
