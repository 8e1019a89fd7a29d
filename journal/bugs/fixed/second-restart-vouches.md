# second-restart-vouches: a router that had missed a conviction vouched for empty disks after one more restart

**State:** fixed.

**How it showed.** A tester stopped z, had p1 convicted, and started z behind a cut with two empty disks. They waited, until z was restarted again. Then both sealed without the conviction, and `tally explain` said "No verdict is in force", with status 0.

**Cause.** The absence was guessed at each start from the last sealed epoch. An absent router seals, which wiped out that sign.

**Fix.** [Every start is an absence](../../decisions/up-to-date.md), so there is nothing to guess or to lose. So is a pause, and a failed disk, which had the same fault.

**Test.** `ARouterThatMissedAConviction.*` with a current disk, `ARouterThatWasPaused.*` and `ARouterThatWasStopped.*`. They were built against the libraries of a01601c2, and fail there.

**Cost.** See [the design](../../decisions/up-to-date.md#costs). A router that has rebooted waits behind a cut, if all its neighbours there were stopped or paused.
