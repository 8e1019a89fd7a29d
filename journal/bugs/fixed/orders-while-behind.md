# orders-while-behind

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "A router that is catching up says that no order is in force, with status 0."

**Cause.** `statuses` in cli/show.cc asks whether it has caught up only for a full status.

**Fix.** Every question passes through [one place](../../decisions/one-way-to-answer.md). Orders are of the whole mesh, so they need a router that has caught up, and signers. `show status` gives no count of verdicts for a router that has not caught up.

**Test.** `test_a_router_that_is_behind_does_not_say_that_there_is_no_order`, in `tests/e2e/test_whole_answers.py`.

**Cost.** `show orders` takes as long as `show exclusions`. The signers show that the router is in touch; they do not sign for each order.
