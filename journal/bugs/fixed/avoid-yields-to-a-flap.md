# avoid-yields-to-a-flap: traffic crossed an avoided router after the other way had flapped

**State:** fixed.

**How it showed.** A tester showed it on real routers. A link of the other way was cut three times, and for 30 s after it was sound again all traffic crossed the router that the operator had ordered it off.

**Cause.** An order cost as much as one level of an ingress's own suspicion, and a suspect whose trouble goes on costs up to five.

**Fix.** Orders have a tier of their own, `kOrdered`, which outweighs twelve suspects at the highest level. A bar is 256 times that, so an order on every router and link of the longest route still cuts nobody off.
To make room, a bar is now 2^62, and every sum of penalties stops there.

**Test.** `AnOrderToAvoid.HoldsThoughTheOtherWayHasFlapped` and `Steering.AnOrderOutweighsSuspectsWhoseTroubleGoesOnAndOnYetCutsNobodyOff`.

**Cost.** A suspect whose trouble goes on outweighs 16 `lossy` segments, in place of 64. Traffic stays with a dropper for which the only other way is avoided, until the dropper is blamed or the order ends.

**A second reader** saw both tests fail without the fix, and added tests for sums of many bars, for orders on every router and link, and for a cut of the other way.
By the sums, 128 orders on the routers and links of one route still barred it, and a test of the path search showed that. `kOrdered` and `kPersistent` are now half as large, so 254 orders fit. The test is `Paths.TakeTheLongestRouteThoughEachOfItsRoutersAndLinksIsAvoided`.
