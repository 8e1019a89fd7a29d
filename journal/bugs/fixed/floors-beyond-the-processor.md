# floors-beyond-the-processor: a flood that was protected got a full router's segments called `lossy`

**State:** fixed.

**How it showed.** In a row of four on links of 1 Gbit/s, one router was slowed to about a third of that, and [had its neighbour slow down](../../decisions/backpressure.md). With cores of its own no link failed, but a segment through it was `lossy` within 25 s in two runs of two.
On links of 10 Gbit/s four runs of five had a verdict or a failed link. All of those were before the slowed queue had a bound for protected packets. Since then that flood gets no verdict, but a second reader still sees one in the simulator, for a stream that is within its floor.

**Cause.** No overflow excuses the loss of a protected packet within its floor, and the judges did not know of the lower rate.

**Fix.** [Floors follow the limit in the router's admission](../../decisions/backpressure.md#who-answers-for-the-loss). So a router can shrink the floors of the links to it by feigning a full processor, but only in public.

**Test.** `ASlowdownToSlowDownBelowTheGuarantees` in `slow_down_test.cc`.
