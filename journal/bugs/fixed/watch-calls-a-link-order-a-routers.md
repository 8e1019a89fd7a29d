# watch-calls-a-link-order-a-routers: an order on a link read as one on a router

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** After `tally avoid a b`, `watch` printed "ordered b: avoid it".

**Cause.** It printed the last router of any event, which is right only for those about a router's own links.

**Fix.** It prints all the routers of an order.

**Test.** `test_watch_names_both_ends_of_a_link_in_an_order` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** None.
