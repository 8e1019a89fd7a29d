# equal-routes-reordered: the failure of one equal route moved the flows of the others

**State:** fixed.

**How it showed.** A tester killed a router on one of three equal routes, of which one was 20 ms slower. Up to 100 packets were reordered.

**Cause.** A bucket's route was its number modulo the number of routes, so all were dealt again. Those on the backup moved on with no resends.

**Fix.** `steer::Homes` moves only the buckets of a route that has gone, and gives a route that comes only its share. Each move begins with resends. See [one rule for every change of way](../../decisions/handover.md).

**Test.** `EqualRoutes`, and `FlowsOnEqualRoutes.StayOnThoseThatAreSound`.

**Cost.** Eight bytes for each egress.
