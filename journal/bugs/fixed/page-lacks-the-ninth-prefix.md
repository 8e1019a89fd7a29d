# page-lacks-the-ninth-prefix

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The page's search knows only the first eight prefixes of each router.

**Cause.** A status has only `kMostPrefixesShown` of each router's.

**Fix.** A status says when a router has more. `tally web` then takes them from its certificate, once for each serial. If it has not got them all, the search says so.

**Test.** `test_the_search_finds_the_last_of_many_prefixes_also_in_a_new_certificate`, in `tests/e2e/test_page_gaps.py`.

**Cost.** A view holds up to 100,000 more prefixes.
