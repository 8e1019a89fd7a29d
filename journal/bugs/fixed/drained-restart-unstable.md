# drained-restart-unstable: an edge's fourth drained restart made segments `unstable`

**State:** fixed.

**How it showed.** A tester restarted an edge four times, 21 s apart, each time after `tally drain --wait` had succeeded. Two segments that end there became `unstable`.

**Cause.** No drain moves the traffic to an edge's own customers. So each restart was an outage of the segments that end there, and spent their budget.

**Fix.** A segment gets one outage back when its far end, having been drained, advertises a new boot. Only that router can sign either, and it could confirm every packet anyway. The router before it gains no reset.

**Test.** `AnEgressThatIsDrainedFirst.RestartsAgainAndAgainWithNoVerdict`. `AnEgressThatIsDrainedButDoesNotRestart` is the control.

**Cost.** Eight bytes for each segment. A router that is the only way for others' traffic still spends their budget, and `tally drain --wait` fails there.

**A second reader** saw the tests of the last fix fail without it.
