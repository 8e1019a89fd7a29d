# relisted-router-hides-a-raised-f: `keygen` asked for no ruling when an old router came back with a higher `f`

**State:** fixed.

**Found by.** A tester.

**How it showed.** One edit raised `f`, and listed a router that had left while `f` was that high. A conviction fell.

**Cause.** `keygen` took the mesh's `f` from all the routers that are listed now.

**Fix.** It takes it from the newest certificate of a member, by `KeyFolder::newest`, as pardons and rotations do.

**Test.** `test_a_router_that_is_listed_again_does_not_hide_that_f_is_raised` in `test_stale_folder.py`.

**Cost.** None.
