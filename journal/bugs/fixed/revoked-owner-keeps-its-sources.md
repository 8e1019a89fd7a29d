# revoked-owner-keeps-its-sources: a revoked router's former customers were dropped as spoofed

**State:** fixed.

**How it showed.** Found by a tester. A prefix was taken from a router, and its key replaced. Those customers then entered elsewhere, and all 20 of their packets for an edge's host were dropped as `spoofed`. `tally show drops` there gave -20 as unaccounted.

**Cause.** Only a [removed owner](removed-owner.md) lost its addresses. And a spoofed packet is delivered to the host, whose firewall drops it, so the balance counted it twice.

**Fix.** An owner that is out of reach loses its addresses if its [certificate is dead](../../decisions/dead-certificates.md) too. The balance counts a spoofed packet only as dropped.

**Test.** `EgressesTest.ADeadCertificateKeepsNoAddressOnceItsRouterIsOutOfReach`, and `test_a_revoked_routers_customers_may_enter_elsewhere_and_the_drops_add_up` in [test_dead_certificates.py](../../../tests/e2e/test_dead_certificates.py).

**Cost.** From a pardon until that router is back with its new key, any ingress may use its addresses, as it may any that are not certified. A router of 0.2.0 does not count spoofed packets as delivered, so until its restart the new `tally` shows them as unaccounted.

**Second reader.** The tester's script holds. That cost was [a bug of its own](pardon-unroutes-a-prefix.md). Since its fix, all this takes a retirement, or the router's new certificate.
