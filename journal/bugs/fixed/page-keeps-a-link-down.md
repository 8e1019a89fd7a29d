# page-keeps-a-link-down: the page kept a healthy router down

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** Somebody looked during an outage, and next after 2,048 more events. The router and its links were still drawn as down.

**Cause.** A reader did not notice that events had left the router's memory, and took a `link_down` with no `link_up` for the present.

**Fix.** The one reader of events notices the gap, puts an event `missed` in its place, and fetches the verdicts' events that the router keeps. An outage that is open ends there; the map says what is down now. `watch` prints that event.

**Test.** `test_the_page_keeps_nothing_down_whose_return_it_has_missed` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** An outage that goes on across such a gap is drawn with a break.
