# new-route-called-unchanged: `keygen` named no router when a route was added

**State:** fixed.

**Found by.** A tester.

**How it showed.** With `routes` and `learn_routes: true`, it rewrote each edge's file and said "unchanged". The route was never installed.

**Cause.** Any longer list passed for one that routers learn by themselves.

**Fix.** That holds only for a list that `keygen` has derived from the routers' prefixes.

**Test.** `NamesEveryEdgeWhenTheMeshFileNamesANewRoute` in `key_folder_test.cc`. It fails with the fix switched off.

**Cost.** None.
