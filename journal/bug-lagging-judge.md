# lagging-judge: a judge that is short of CPU lets a small dropper go

**State:** open.
**Known issue:** While the router before it is short of CPU, a dropper with an excuse is not excluded if it takes under 1% of the segment, such as 2% of one customer.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** So small a loss is only a strike, and `Penalty::is_fit_to_judge` counts none from a time in which the router lagged, however long that lasts.

**Tried.** Not yet attempted. A lead: ration that excuse like the others, or let it cover only what the router itself may have lost.

**Test.** `ADropperThatBlamesItsWire.IsExcludedByAJudgeThatIsShortOfCpu` is expected to fail. On seeds 1 to 6, there is no verdict in 82 s. In the control, without the lag, there is one within the minute. Its scenario is `tests/hostile/open/lagging-judge.yaml`.
