# prefix-kept: a router kept a prefix that went to nobody, or to a router that was down

**State:** fixed.

**Found by.** A review of the limits. It was [what an earlier fix had left](old-owner-keeps-a-prefix.md).

**How it showed.** In a unit test, from mesh files to an ingress's table: the old owner kept its old certificate, and the ingress had every other but the new owner's. The prefix stayed the old owner's.

**Cause.** Only the old owner and those that got the packets bore the withdrawal. The first need not reload, and the others may be down, or not exist.

**Fix.** The old owner's neighbours bear it too. No packet reaches it but through one of them, and an ingress has the certificate of each router on its way. Routers need no change, so those of 0.4.0 obey it. In a full certificate these withdrawals come last, and `keygen` warns.

**Not taken.** To keep the new owner's certificate on every disk. That helps neither a new disk, nor with a prefix that goes to nobody.

**Test.** `APrefixLeavesAnOwnerThatDoesNotReloadThoughItsNewOwnerIsUnknown` and the next in `prefix_plan_test.cc`. `RemovingAnAggregateChangesNoRouterWithinIt` now expects the neighbour among those changed.

**Cost.** The neighbours must reload too, and their certificates grow by about 30 bytes for each prefix. If one of them reloads before the new owner, the prefix has no owner in between, as was already so if the old owner did.
