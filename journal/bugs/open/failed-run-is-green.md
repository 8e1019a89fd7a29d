# failed-run-is-green: the report of a run that failed can have a green headline

**State:** not reached.
**Known issue:** `report.html` has a green dot if nothing is excluded, even above links that are down and a check that failed.

**How it showed.** A tester, in a browser, opened the report of a run with a lasting partition.

**Cause.** `findingOf` in app.js heeds outages only in a live view, and the checks never.

**To try.** Let a failed check or a lasting outage colour a report's headline.

**Test.** `test_the_report_of_a_run_that_failed_is_not_green` is expected to fail.
