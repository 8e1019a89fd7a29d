# watch-revives-an-ended-verdict: `tally watch` printed an ended verdict as `excluded`

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A router was off while a verdict was cleared. When it came back, `watch` said that the verdict had begun.

**Cause.** The router logged what its disk held. Only blame was checked against what is in force.

**Fix.** A verdict that a router logs before it has caught up is news only if it is in force. `--all` still shows it.

**Test.** `test_nor_of_one_that_ended_while_a_router_was_off` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** None.
