# restart-drops-learned-routes: after a restart, packets for a new edge left by the default route

**State:** fixed.

**How it showed.** Found by a tester. With the TUN device held, a restart sent a second of traffic to the default gateway, in the clear.

**Cause.** A start removed every route of its own that it had yet to learn again. A reload forgot those of a router that was out of reach.

**Fix.** What is learned is saved in `learned_routes`, and routed before anything is removed. A router's prefixes are forgotten only if, after a reload or a start, the certificates show that it has left the mesh.

**Test.** `test_they_stay_though_their_router_is_out_of_reach` in [test_learned_routes.py](../../../tests/e2e/test_learned_routes.py), which fails with the programs of a01601c2.

**Cost.** One synced write when the prefixes change, at most each second, off the forwarding thread. After a start, a removed router's routes stay for 30 s.

**Second reader.** A tester froze the disk, and found [hung-disk-stops-learning](hung-disk-stops-learning.md).
