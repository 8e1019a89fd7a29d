# grown-mesh-minority-answers: three routers of seven took themselves for most of the mesh

**State:** fixed.

**Found by.** A tester.

**How it showed.** A mesh grew from four routers to seven. Three of the first were cut off and restarted. They said "Nothing is excluded" with status 0, while the others held a conviction.

**Cause.** Where the map ends at a cut, `routers_in_mesh` went by the size in the router's own certificate, which `keygen` leaves until the mesh has doubled.

**Fix.** It goes by `MeshSize`, which keeps the latest size on disk.

**The same mistake elsewhere.** `Refusals` used the own certificate twice, to tell whether a router hears most of the mesh. It has `MeshSize` too.

**Test.** `test_routers_that_restart_behind_a_cut_know_that_the_mesh_has_grown` in `test_roster.py`.

**Cost.** None.

**Tester.** Its script holds, and its test fails with the programs of 0.4.0. Nothing else was tried.
