# revoked-prefix-stays-routed: a prefix that was taken from a revoked router was still routed into the mesh

**State:** fixed.

**How it showed.** Found by a tester, who took a prefix from a router that was no longer trusted, as the guide says, and replaced its key. Until that router came back with its new key, the other edges routed the prefix into `tally0`, through reloads and restarts.

**Cause.** What was learned from a certificate outlasted the pardon that killed its key.

**Fix.** A reload or a start forgets the routes of a [dead certificate](../../decisions/dead-certificates.md). That needs no map. So it also ends those of a router that was removed and retired, when all routers have restarted since and one of them is off, which the tester had read in the code.

**Test.** The first three of [test_dead_certificates.py](../../../tests/e2e/test_dead_certificates.py).

**Cost.** An edge that is reloaded or restarted while a pardoned router is away forgets that router's prefixes, unless its own `tallyd.yaml` names them. Until the router is back, their packets take the host's other routes.

**Second reader.** The tester's script holds. That cost was [a bug of its own](pardon-unroutes-a-prefix.md). Since its fix, all this takes a retirement, or the router's new certificate.
