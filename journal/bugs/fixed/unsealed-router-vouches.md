# unsealed-router-vouches: a router that was stopped before its first seal vouched however long it was away

**State:** fixed.

**How it showed.** A tester gave z a new disk, and stopped it after 2 s. The mesh gave a verdict. z came back behind a cut with two empty disks, which then answered without that verdict, with status 0.

**Cause.** The absence was guessed from the last sealed epoch, and a disk that showed none passed for one that had never been away.

**Fix.** [Every start is an absence](../../decisions/up-to-date.md), whatever the disk has sealed.

**Test.** `ARouterThatMissedAConviction.*` with a current disk, which is stopped before its first seal. It was built against the libraries of a01601c2, and fails there.

**Cost.** See [the design](../../decisions/up-to-date.md#costs). A router that has rebooted waits behind a cut, if all its neighbours there were stopped or paused.
