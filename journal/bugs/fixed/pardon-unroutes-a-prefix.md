# pardon-unroutes-a-prefix: a router that kept its prefixes through a pardon lost them until it was back

**State:** fixed.

**How it showed.** Found by a second reader. An edge had learned a prefix, whose router was stopped and given a new key for the same prefixes. A reload of the edge took the route out of `tally0`, so its packets left by the default route.
And from the pardon until that router was back, any ingress could use its addresses.

**Cause.** It came with the fixes for [revoked-prefix-stays-routed](revoked-prefix-stays-routed.md) and [revoked-owner-keeps-its-sources](revoked-owner-keeps-its-sources.md). Every pardon was taken to end all of its router's prefixes.

**First fix.** A reload asked only once whether a certificate is dead. That spared an edge that had been reloaded before the pardon, and no other.

**Fix.** Only a retirement ends a router's prefixes: a pardon without `terms`. After any other they stay until a later certificate of that router says otherwise. Nothing new is signed, and the first fix is deleted.

**Test.** In [test_dead_certificates.py](../../../tests/e2e/test_dead_certificates.py): `test_a_prefix_that_a_pardoned_router_keeps_outlasts_a_reload`, the one after it, and `test_a_pardoned_routers_addresses_stay_its_own_while_it_is_away`.
Four tests there asked a pardon with a new key to end the prefixes. They ask the same of a retirement.

**Cost.** A prefix that is taken from a router as its key is replaced, and given to no other, stays routed into the mesh until that router is back or retired. Its packets are dropped meanwhile.
A pardon that was signed before 0.3.0 has no `terms`, and still counts as a retirement while its router is away.
