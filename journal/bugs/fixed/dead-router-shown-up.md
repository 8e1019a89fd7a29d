# dead-router-shown-up

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "When a dead router cuts off another that the NOC still hears, `tally show links` calls their link up."

**Cause.** The map is made from the largest part's last words, and `mark_unreachable` starts from every router that was heard.

**Fix.** Reach is reckoned from the routers that drew the map. Beyond it a link is up only if an end that is heard says so now, and none denies it. Otherwise it is `unreachable`.

**Test.** `test_the_link_from_a_dead_router_to_one_that_is_heard_is_not_up`, in `tests/e2e/test_whole_answers.py`.

**Cost.** In a site that is cut off, a link is `unreachable` if neither end is heard, even though a third router there is.
