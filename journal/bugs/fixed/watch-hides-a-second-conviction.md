# watch-hides-a-second-conviction: `tally watch` left out a second conviction

**State:** fixed.

**Found by.** A second reader, on real routers.

**How it showed.** It was started while x was convicted. While the watched router was off, x was pardoned and convicted again. When that router came back, `watch` did not print the second conviction.

**Cause.** The fix for [late-watch-repeats-a-verdict](late-watch-repeats-a-verdict.md) left out a standing verdict until its end had been printed. Here the end was never read, or came in one batch with the new beginning.

**Fix.** A verdict no longer counts as standing once its end has been read, or once it blames another key.

**Test.** `test_watch_tells_of_a_conviction_that_came_again_while_its_router_was_off` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** The first conviction may then be printed too.
