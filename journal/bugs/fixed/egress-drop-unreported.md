# egress-drop-unreported: an ingress counts what its egress drops as arrived

**State:** fixed.

**How it showed.** [The design's page](../../decisions/egress-drop.md) admitted it. On two real routers the egress dropped over 1,000 of a customer's packets, and the ingress's answer had none of them, beside a general caveat.

**Cause.** The egress drops after the audit, and its reports do not tell the ingress.

**Fix.** The egress counts its drops by ingress, spoofed packets too, and adds the count to its next report to that ingress. The ingress keeps it with its customers' counts. `tally` gives it as `undelivered`, with the loss if all were this customer's, unless it hears that egress itself. No audit or route looks at it.

**Test.** `test_an_ingress_that_is_asked_alone_counts_what_its_egress_dropped`, in `tests/e2e/test_complaint.py`. That a thin flow beside 1,000 thinner ones lost 84% was not run again.

**Cost.** A few bytes in such a report, in version 8 of the wire. Only the egress can tell whose the packets were. The count in a report that is lost is lost with it, and writes that the egress's device refuses are counted only there.
