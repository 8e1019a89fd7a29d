# probe-alerts-lack-their-metrics: two metrics of the alerts had no sample

**State:** fixed.

**How it showed.** Row 54 of `promise-check` broke in every run. An operator could not tell a mesh that loses no probes from a scrape that lacks the metric.

**Cause.** `tallymesh_probes_losing` had a sample only during an alarm, and `tallymesh_probes_sent_total` only for a probed link. The suite asked only that each be declared.

**Fix.** Each has a 0 without labels otherwise, as `tallymesh_lapsed` has. `TallymeshProbesUncounted` passes over that one.

**Test.** `test_prometheus.py -k conventions` now asks for samples, and the rules' tests have a router that probes nothing.

**Cost.** Up to four more samples for each router.
