# second-circuit-raises-no-alert: a fault of a link's second circuit was in no metric

**State:** fixed.

**How it showed.** Found by a tester. A link's second circuit had a small MTU. `tally show neighbors` had the fault, but every `tallymesh_underlay_fault` was 0, so its alert could not fire.

**Cause.** The fault is filed under the circuit's name, `b/2`, and the metric looked only for the link's, `b`.

**Fix.** A link's series are 1 if any of its circuits has that kind of fault.

**Test.** `TheMetrics.ShowAFaultOfALinksSecondCircuit`.

**Cost.** None. The labels are as before, so `tally show neighbors` tells which circuit it is.
