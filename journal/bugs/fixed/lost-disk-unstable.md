# lost-disk-unstable: one crash with a lost disk made a sound segment `unstable`

**State:** fixed.

**How it showed.** A second reader overloaded b's link to z for some seconds, and then restarted b with an empty disk. The segment got an `unstable` of 10 minutes, on real routers and in the simulator. No release had this.

**Cause.** The third fix of [needless-congested](../open/needless-congested.md) let a router admit only drops that it knew of. Nothing then explained the packets that b's queue had dropped before the crash.

**Fix.** A router that has lost its disk says again that it cannot tell. It waits for the fourth objection, one more than a router whose disk shows drops, which keeps [idle-but-congested](idle-but-congested.md) fixed.
If even that brings no admission, the judge still says `unstable` and not `lossy`.

**Test.** `AnOverloadedRouterThatLosesItsDisk.GetsNoSegmentExcluded`.

**Cost.** needless-congested is open again. It takes a faulty router, and excludes nothing.
