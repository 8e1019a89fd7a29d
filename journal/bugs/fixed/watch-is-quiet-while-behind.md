# watch-is-quiet-while-behind

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "`tally watch` gives no warning when its router has not caught up, or is the last that it still hears."

**Cause.** `Watch::gather` returns in silence when nobody is heard.

**Fix.** `watch` takes its warnings from [one place](../../decisions/one-way-to-answer.md). It looks again every few seconds, and at once when a router stops answering, and no longer only at certain events.

**Test.** `test_watch_warns_of_a_router_that_has_not_caught_up` and `test_watch_warns_once_it_hears_only_a_router_that_is_cut_off`, in `tests/e2e/test_whole_answers.py`.

**Cost.** A status from each router every 2 s, or less often so that it takes a tenth of the time; and signatures every 30 s.
