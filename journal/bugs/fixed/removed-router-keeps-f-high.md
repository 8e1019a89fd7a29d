# removed-router-keeps-f-high: routers judged by the `f` of a router that had been removed

**State:** fixed.

**Found by.** A tester.

**How it showed.** A router was removed but not retired, and `f` lowered from 4 to 2. An attacker that was accused on three links was not convicted in 65 s.

**Cause.** `History::review_f` counted every certificate in the map, and neighbours hand the map back after each restart.

**Fix.** It counts only routers to which certified links lead. Those are also the ones whose certificates a lower `f` waits for.

**Test.** `test_a_removed_router_does_not_keep_f_high` in `test_stale_folder.py`.

**Cost.** While a higher `f` is in the map, one search of it after certificates have changed.
