# page-draws-a-dead-hub-alive: the page lacked a dead router's outage

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A dead hub had cut off a leaf. After another of its neighbours had restarted, the page's data had no outage of the hub.

**Cause.** The page took a link that is `unproven` for one that works.

**Fix.** Such a link works only if a map says that it is up, as with a verdict.

**Test.** `test_the_page_draws_a_dead_hub_as_down_after_a_neighbours_restart` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** None.
