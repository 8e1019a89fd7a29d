# floors-beyond-the-processor: a flood that is protected gets a full router's segments called `lossy`

**State:** not reached.
**Known issue:** Floors follow a link's certified capacity, and a flood that keeps losing packets becomes protected. So if a transit router's processor cannot carry those floors, sound segments through it are called `lossy`, as if the link were certified for more than its wire carries.

**How it showed.** In a row of four on links of 1 Gbit/s, one router was slowed to about a third of that, and [had its neighbour slow down](../backpressure.md). With cores of its own no link failed, but a segment through it was `lossy` within 25 s in two runs of two.
On links of 10 Gbit/s four runs of five had a verdict or a failed link. All of those were before the slowed queue had a bound for protected packets. Since then that flood gets no verdict, but a second reader still sees one in the simulator, for a stream that is within its floor.

**Cause.** No overflow excuses the loss of a protected packet within its floor, and the judges do not know of the lower rate.

**Weighed.** The slowed link could advertise its rate, and floors could follow it, as on a measured link. But then any dropper could shrink its victim's floor by feigning a full processor.

**Test.** The last check of `AWishToSlowDownBelowTheFloors` in `slow_down_test.cc` is expected to fail.
