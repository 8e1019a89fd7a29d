# lifted-conviction-lasted-no-time: a conviction that a higher `f` ended was said to have lasted no time

**State:** fixed.

**How it showed.** A tester raised `max_compromised` by the guide, with `--lift`. The first router to restart said that the conviction had stood from one moment until the same moment. It had stood for over 20 s.

**Cause.** A verdict that falls while the ledger loads has no event for its end, and `tally` gave its beginning for an end that it did not know.

**Fix.** The end is when the routers that held it had caught up without it, and `explain` adds "at the latest" (`may_have_ended_earlier` in JSON).
To have the router log an end at its start would keep the date across later restarts, but would split a conviction in two whenever a damaged store gets it back late.

**Test.** `test_a_conviction_that_falls_as_its_router_starts_lasted_until_then`.

**Cost.** That bound moves with each later restart, if no router that saw the end is asked.
