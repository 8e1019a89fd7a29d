# clock-stairs: small differences between clocks add up along a route, and its packets expire

**State:** tried and failed.
**Known issue:** If unsynchronised clocks differ a little on every link of a long route, and by over 3 s between its ends, that route's packets expire, and sound segments can become `lossy`, until the hosts' clocks are synchronised.

**How it showed.** A tester suspected it from the code. In the simulator a line of routers booted with each clock ahead of the one before. With 12 routers and 0.35 s a hop, 20 and 0.2 s, or 30 and 0.12 s, everything from end to end was lost for all of 195 s, and in the first case three sound segments became `lossy`.
8 routers with 0.35 s, and 12 with 0.2 s, came to no harm. Nobody was blamed, and the epochs agreed.

**Cause.** A packet's age is judged by each router's own clock, and may be 3 s at most. No link is far enough off for a step. A router with one neighbour ahead and one behind is already at the median, so it does not slew.

**Tried.** Where no other rule moves an unsynchronised clock, `Timekeeper::slew` aimed at the middle of the neighbours furthest ahead and behind, if that was over 10 ms away and within 1 s of its own wall clock.
The test below then delivered, and 16 other tests of clocks and lures passed. It was not kept. By reading, one liar could lead every unsynchronised clock up to 1 s away, stairs of over about 5 s would remain, and ordinary skew would set clocks slewing. No real processes were run with it.
A second attempt measured that rule over 400 s. It ended the loss with 18 routers and 0.2 s a hop, and with 12 and 0.35 s, and gave the ring of [clock-links](clock-links.md) its link back.
With 30 and 0.12 s, 30 and 0.2 s, or 20 and 0.35 s, everything was still lost at the end, even without the bound of 1 s. So it mends only short stairs, and was again not kept.

**Why it is not mended.** To slew to the mean would level the stairs, but a router on them sees just what the neighbour of a liar sees, so a liar could then move the mesh's time: see [clock-links](clock-links.md).
What is left to try is that bounded slew against liars, or to correct a stamp at each link by the difference that its ends have measured, which changes what statements and summaries mean.

**Test.** `ALongLineWhoseClocksErrorsAddUp.DeliversFromEndToEnd`, in `tests/hostile/clock_stairs_test.cc`, is expected to fail. The test beside it shows that synchronised hosts end the loss.

**Tried last.** [Dating packets by segment](../dates.md) ends this bug, but lets invented packets hide, so it was not merged. It is the way to go on.
