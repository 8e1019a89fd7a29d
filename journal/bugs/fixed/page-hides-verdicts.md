# page-hides-verdicts

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The page shows only 200 verdicts, and does not say that there are more.

**Cause.** `view_of_accounts` cuts the list.

**Fix.** The headline and the list say how many more there are, and the map draws those too.

**Test.** `test_a_page_with_more_verdicts_than_it_lists_says_so_and_draws_them`, in `tests/e2e/test_page_gaps.py`.

**Cost.** None.
