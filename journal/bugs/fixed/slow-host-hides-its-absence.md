# slow-host-hides-its-absence: a host whose clock was behind took a long stop for a restart

**State:** fixed.

**How it showed.** A tester stopped a router for 25 s on a host that was 25 s behind, while x was convicted. It came back behind a cut with two empty disks. Both sealed without the conviction, and `tally explain` said "No verdict is in force", with status 0.

**Cause.** The length of the stop was worked out from sealed epochs, which are mesh time, and the host's clock.

**Fix.** [Every start is an absence](../../decisions/up-to-date.md). No clock is read.

**Test.** `ARouterThatMissedAConviction.*` with a current disk: by its clock the router was away for half a second, in which it missed a conviction. It was built against the libraries of a01601c2, and fails there.

**Cost.** See [the design](../../decisions/up-to-date.md#costs). A router that has rebooted waits behind a cut, if all its neighbours there were stopped or paused.
