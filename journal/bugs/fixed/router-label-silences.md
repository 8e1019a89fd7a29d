# router-label-silences: a target label `router` silenced the alert on congestion

**State:** fixed.

**How it showed.** A tester suspected it by reading, and `promtool` bore it out: where each target has its name in a label `router`, `TallymeshRouterCongested` never fired.

**Cause.** Prometheus then renames the metric's own label to `exported_router`. The rule counted by the target's, and so found one vote for each name.

**Fix.** The rule takes `exported_router` where there is one. It counts before it renames, so that a liar's series can neither vote twice nor make the rule fail.

**Test.** "a congested router is named though the targets have a label `router`", in `tests/data/alerts_test.yaml`.

**Cost.** None. Load `alerts.yaml` again.

**Second reader.** A tester read the change and saw no way to break it, but did not run it.
