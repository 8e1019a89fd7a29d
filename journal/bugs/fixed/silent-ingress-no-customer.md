# silent-ingress-no-customer

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "If a customer's only ingress is down, `tally explain --customer` says that nothing was counted, with status 0."

**Cause.** `print_totals` in cli/complaint.cc does not look at who was silent.

**Fix.** Every question passes through [one place](../../decisions/one-way-to-answer.md). An answer on a customer is incomplete if a router that was named is silent. That nothing was sent takes every router of the mesh, with counts for all of the time.

**Test.** `test_a_customer_has_sent_nothing_only_if_every_router_says_so`, in `tests/e2e/test_whole_answers.py`.

**Cost.** `explain --customer` exits with 3 in those cases, so also for a mistyped name at one router.
