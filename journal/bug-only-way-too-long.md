# only-way-too-long: traffic whose only way is too long is lost without an alarm

**State:** open.
**Known issue:** Traffic whose only way has over 40 routers is lost, and no alarm says so.

**How it showed.** With no attacker and no fault, on a chain of 42 routers.

**Cause.** A route holds 40 routers at most. That size is documented, but nothing checks a map against it.

**Tried.** Not yet attempted. The lead: raise an alarm, and have `tally keygen` refuse a map that needs such a route.

**Test.** `AStreamWhoseOnlyWayIsTooLong.ArrivesOrRaisesAnAlarm` is expected to fail. On seeds 1 to 6, every packet is lost, and there is no alarm. Its scenario is `tests/hostile/open/only-way-too-long.yaml`.
