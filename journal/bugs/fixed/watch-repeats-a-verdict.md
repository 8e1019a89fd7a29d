# watch-repeats-a-verdict

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "`tally watch` prints a standing verdict as news whenever a router restarts."

**Cause.** `Watch::is_news` forgets all verdicts at any `caught_up`.

**Fix.** It forgets only the verdicts that no router heard holds, and after a pardon those that the blame may have replaced.

**Test.** `test_watch_does_not_repeat_a_verdict_when_a_router_restarts`, in `tests/e2e/test_whole_answers.py`.

**Cost.** The routers are asked what they hold whenever one catches up.
