# report-search-finds-no-prefix: a report's search finds no prefix

**State:** fixed.

**How it showed.** A tester searched a report for 10.0.5.0/24, which is one router's prefix.

**Cause.** A report takes its routers from the run's `topology.json`, which has no prefixes.

**Fix.** `topology.json` has each router's prefix. The box offers to find one only if the view has any.

**Test.** `test_a_reports_search_finds_a_prefix`, in `tests/e2e/test_page_gaps.py`.

**Cost.** None.
