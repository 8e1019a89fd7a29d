# pardon-unroutes-a-prefix: a router that keeps its prefixes through a pardon loses them until it is back

**State:** partly fixed; the rest was not reached.
**Known issue:** From a pardon until that router is back, any ingress may use its addresses. An edge that is reloaded or restarted meanwhile sends packets for it by the host's other routes, perhaps in the clear, unless its own `tallyd.yaml` names those prefixes.

**How it showed.** Found by a second reader. An edge had learned a prefix, whose router was stopped and given a new key for the same prefixes. A reload of the edge took the route out of `tally0`. So did the pardon itself, if the edge had been reloaded at any time since that router stopped.

**Cause.** It came with the fixes for [revoked-prefix-stays-routed](revoked-prefix-stays-routed.md) and [revoked-owner-keeps-its-sources](revoked-owner-keeps-its-sources.md). A pardon does not say whether its router keeps its prefixes, so all are taken for lost. And a reload left an entry in question until its router was next in reach. Release 0.2.0 forgot the routes of any absent router at every reload.

**Fix.** A reload asks only once whether a certificate is dead. A later pardon waits for a later reload.

**Test.** `test_they_stay_though_the_edge_was_reloaded_before_the_pardon` in [test_dead_certificates.py](../../tests/e2e/test_dead_certificates.py).

**What is left.** The pardon could carry a digest of the new certificate's prefixes, and a dead certificate with the same ones would keep them. That changes what the operator signs, and was not built. `test_a_prefix_that_a_pardoned_router_keeps_outlasts_a_reload` is expected to fail.
