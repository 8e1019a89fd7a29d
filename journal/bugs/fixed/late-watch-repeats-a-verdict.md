# late-watch-repeats-a-verdict: `tally watch` printed a standing verdict as news

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** It was started while a verdict stood, and printed it, dated now, when a router restarted.

**Cause.** A router logs its stored verdicts again at a start. `watch` took that for an echo only if it had printed the verdict itself.

**Fix.** Such an event carries the verdict's epoch. It is left out if the verdict was in force when `watch` began.

**Test.** `test_watch_makes_no_news_of_a_verdict_that_stood_when_it_began` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** None.
