# convict-forges-longer: with `f` of 8 or more, a convict could send in another's name for 5 s longer

**State:** fixed.

**Found by.** A review of the journal, which gave it as the cost of [offering large findings](../../decisions/findings-by-offers.md).

**How it showed.** In the simulator, on 21 routers: 1.3 s after its conviction, the next router still passed on a convict's packet with a made-up route of 14 routers.

**Cause.** That router waits 0.12 s for each link since the packet's ingress, for the finding to get there. It counted the links of the route, which the convict writes.

**Fix.** A finding takes the shortest way. So no more links count than lie between this router and the farthest one, by a way that crosses no convict. The same goes for reports.

**Not taken.** To go by the distance to the ingress that the packet names. The convict would name the farthest. What is left is what an honest packet from that one needs, and the two are the same bytes: 0.12 s for each link of the mesh's depth, so still 5 s in a mesh that is over 40 links deep.

**Test.** `AConvictedRouter.GainsNoTimeByMakingUpALongRoute`.

**Cost.** With such an `f`, one search of the map after each change of it, and only while barred packets come.

**Tester.** Read the change, and found no fault. It was not tried on real routers.
