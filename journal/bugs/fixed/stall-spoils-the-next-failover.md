# stall-spoils-the-next-failover: an egress had no room for resends with holes

**State:** fixed.

**How it showed.** A tester stalled one of two equal routes for 150 ms, which reordered over 100 packets. The death of the other route 4 s later lost about 200.

**Cause.** The egress kept 64 ranges of resent numbers for each run. Flows that shared a backup with others left a hole at every packet. A full run refused all resends for 20 s, and counted none.

**Fix.** The egress keeps a bit for each number, with room for a million of each ingress. What finds no room is counted as `maybe_replayed`.

**Test.** `AnEgressThatGetsResends`, and `FlowsOnEqualRoutes.SurviveAStallOnOneAndThenTheDeathOfTheOther`.

**Cost.** A faulty ingress can take about a megabyte at an egress, where it could take a quarter.
