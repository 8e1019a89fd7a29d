# timeline-hides-lanes: the timeline leaves out faults and does not say so

**State:** not reached.
**Known issue:** The timeline shows only the first eight faults, attackers, verdicts and streams, with no note that there are more.

**How it showed.** A tester opened the report of `rolling-upgrade.yaml`, which showed 8 of its 53 faults.

**Cause.** `src/cli/page/js/timeline.js` cuts each list at `MOST_LANES`.

**Test.** `test_the_timeline_has_every_fault_or_says_how_many_it_lacks`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
