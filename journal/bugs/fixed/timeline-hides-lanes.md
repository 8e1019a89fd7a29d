# timeline-hides-lanes: the timeline leaves out faults and does not say so

**State:** fixed.

**How it showed.** A tester opened the report of `rolling-upgrade.yaml`, which showed 8 of its 53 faults.

**Cause.** `src/cli/page/js/timeline.js` cuts each list at `MOST_LANES`.

**Fix.** A line under the timeline says how many of each kind it shows, and of how many. In a large mesh it also says how few routers were asked for their events.

**Test.** `test_the_timeline_says_how_many_faults_it_lacks`, in `tests/e2e/test_page_gaps.py`.

**Cost.** None.
