# cut-twice: a router that never failed is `unstable` as a whole

**State:** open.
**Known issue:** A sound router is `unstable` as a whole for about half a minute if more than `f` of its neighbours are each cut off twice.

**How it showed.** Row 2 of `testbed/promises/promise-check`, in every run of the play `twice`.

**Cause.** A router that is cut off stays up, and declares its links `unstable`. `name_routers` counts its word like any other.

**Tried.** Not yet attempted. No lead was found.

**Test.** `ARouterWhoseNeighboursAreCutOffTwice.IsNotCalledUnstable` is expected to fail. On seeds 1 to 6, the router in the middle is called `unstable`. Its scenario is `tests/hostile/open/cut-twice.yaml`.
