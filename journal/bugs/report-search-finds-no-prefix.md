# report-search-finds-no-prefix: a report's search finds no prefix

**State:** not reached.
**Known issue:** The search box of `report.html` offers to find a prefix, and finds none.

**How it showed.** A tester searched a report for 10.0.5.0/24, which is one router's prefix.

**Cause.** A report takes its routers from the run's `topology.json`, which has no prefixes.

**Test.** `test_a_reports_search_finds_a_prefix_if_it_offers_to`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
