# egress-drop-unreported: an ingress counts what its egress drops as arrived

**State:** not reached.
**Known issue:** Packets that an overloaded egress drops count as arrived, so `tally explain --customer` gives too low a loss unless the egress is asked too.

**How it showed.** [The design's page](../egress-drop.md) admitted it. On two real routers the egress dropped over 1,000 of a customer's packets, and the ingress's answer had none of them, beside a general caveat.

**Cause.** The egress drops after the audit, and its reports do not tell the ingress.

**Test.** `test_an_ingress_that_is_asked_alone_counts_what_its_egress_dropped`, in `tests/e2e/test_answers_open_bugs.py`, is expected to fail. That a thin flow beside 1,000 thinner ones lost 84% was not run again.
