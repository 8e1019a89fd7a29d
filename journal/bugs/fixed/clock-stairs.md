# clock-stairs: small differences between clocks add up along a route, and its packets expire

**State:** fixed.

**How it showed.** A tester suspected it from the code. In the simulator a line of routers booted with each clock ahead of the one before. With 12 routers and 0.35 s a hop, 20 and 0.2 s, or 30 and 0.12 s, everything from end to end was lost for all of 195 s, and in the first case three sound segments became `lossy`.
8 routers with 0.35 s, and 12 with 0.2 s, came to no harm. Nobody was blamed, and the epochs agreed.

**Cause.** A packet's age is judged by each router's own clock, and may be 3 s at most. No link is far enough off for a step. A router with one neighbour ahead and one behind is already at the median, so it does not slew.

**Tried.** Where no other rule moves an unsynchronised clock, `Timekeeper::slew` aimed at the middle of the neighbours furthest ahead and behind, if that was over 10 ms away and within 1 s of its own wall clock.
The test below then delivered, and 16 other tests of clocks and lures passed. It was not kept. By reading, one liar could lead every unsynchronised clock up to 1 s away, stairs of over about 5 s would remain, and ordinary skew would set clocks slewing. No real processes were run with it.
A second attempt measured that rule over 400 s. It ended the loss with 18 routers and 0.2 s a hop, and with 12 and 0.35 s, and gave the ring of [clock-links](../open/clock-links.md) its link back.
With 30 and 0.12 s, 30 and 0.2 s, or 20 and 0.35 s, everything was still lost at the end, even without the bound of 1 s. So it mends only short stairs, and was again not kept.

**Why the stairs stay.** To slew to the mean would level the stairs, but a router on them sees just what the neighbour of a liar sees, so a liar could then move the mesh's time: see [clock-links](../open/clock-links.md).

**Fix.** A packet is [dated where its segment begins](../../decisions/dates.md), so only the clocks within one segment are compared. The egress still refuses a stamp that is over 19 s off, as it could be a replay. That takes 48 links in a row, each at the 0.4 s that a link allows.

**Test.** `ALongLineWhoseClocksErrorsAddUp.DeliversFromEndToEnd`, with 18 routers and 0.2 s a hop, and 30 and 0.35 s.

**Cost.** That of [dates](../../decisions/dates.md#cost).
