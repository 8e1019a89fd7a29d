# small-mesh-cannot-rotate: a mesh of three with one router off could not rotate online

**State:** fixed.

**Found by.** A tester.

**How it showed.** `tally key rotate --despite-partition` exited with 2.

**Cause.** It wanted `f` + 1 routers, however few were running.

**Fix.** With that flag, fewer will do if they are all that they reach, and half of the mesh.

**Test.** `test_a_mesh_with_f_routers_left_rotates_if_all_of_them_are_asked` in `test_stale_folder.py`.

**Cost.** All of those could be liars. That is the flag's risk.
