# silent-ingress-no-customer

**State:** not reached.
**Known issue:** If a customer's only ingress is down, `tally explain --customer` says that nothing was counted, with status 0.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `print_totals` in cli/complaint.cc does not look at who was silent.

**Test.** [The tester's script](../../tests/finds/answers/silent-ingress-no-customer) is expected to fail. It has the steps.
