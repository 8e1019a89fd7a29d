# cheapest-way-too-long: all is lost if the cheapest way is too long, though a short one exists

**State:** open.
**Known issue:** If the cheapest way between two routers has over 40 routers, all their traffic is lost, even if a dearer and shorter way exists.

**How it showed.** With no attacker and no fault: a cheap chain of 42 routers, beside a dear way of three. With 40 it holds.

**Cause.** `Tree::route_to` gives no route if the cheapest is too long, and nothing looks for another.

**Tried.** Not yet attempted. The lead: search again by hops.

**Test.** `AStreamWhoseCheapestWayIsTooLong.TakesAShortOne` is expected to fail. On seeds 1 to 6, every packet is lost. Its scenario is `tests/hostile/open/cheapest-way-too-long.yaml`.
