# prefix-kept: a router kept a prefix that went to nobody, or to a router that was down

**State:** fixed.

**Found by.** A review of the limits. It was [what an earlier fix had left](old-owner-keeps-a-prefix.md).

**How it showed.** In a unit test, from mesh files to an ingress's table: the old owner kept its old certificate, and the ingress had every other but the new owner's. The prefix stayed the old owner's.

**Cause.** Only the old owner and those that got the packets bore the withdrawal. The first need not reload, and the others may be down, or not exist.

**Fix.** The old owner's neighbours bear it too. No packet reaches it but through one of them, and an ingress has the certificate of each router on its way. Routers need no change, so those of 0.4.0 obey it. In a full certificate these withdrawals come last, and `keygen` warns.

**Not taken.** To keep the new owner's certificate on every disk. That helps neither a new disk, nor with a prefix that goes to nobody.

**Test.** `APrefixLeavesAnOwnerThatDoesNotReloadThoughItsNewOwnerIsUnknown` and the next in `prefix_plan_test.cc`. `RemovingAnAggregateChangesNoRouterWithinIt` now expects the neighbour among those changed.

**Cost.** The neighbours must reload too, and their certificates grow by about 30 bytes for each prefix. If one of them reloads before the new owner, the prefix has no owner in between, as was already so if the old owner did.

**Tester.** Both tests fail without the fix. Taking 7,000 prefixes from a router grew a bare neighbour's certificate from 325 bytes to 107 kB, and filled that of a neighbour with 7,000 of its own, which `keygen` said. A second run changed nothing. Not tried with traffic.
A second reader finds the changed test as strict: the router within the aggregate must still be unchanged.
