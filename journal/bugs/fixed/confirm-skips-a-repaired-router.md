# confirm-skips-a-repaired-router: `key confirm` left out a pardoned router that had yet to start

**State:** fixed.

**Found by.** A tester.

**How it showed.** x got a new key and its files, and then the operator's key was replaced. `key confirm` said "Every router has the new key". x started with the old `operator.pub`, and obeyed the retired key.

**Cause.** The map had only x's dead certificate, so x passed for retired. The folder's living one filled only gaps.

**Fix.** The roster calls a router *rekeyed* if its pardon came with a new key, or the folder has one. A new operator's key is installed by hand, so such a router must sign for it. It gets pardons and orders by itself before it runs, so those only name it. Convicts are named too, and the message then says "Every router that is not convicted".

**The same mistake elsewhere.** Asked at a router that knew itself removed, the mesh was that one router, as no link of it was mutual. The roster follows a link even if the far end has dropped it.

**Test.** `test_a_new_key_is_not_confirmed_without_a_repaired_router_that_has_yet_to_start`, the next, and `-k removed` in `test_roster.py`.

**Cost.** After a pardon, a rotation is confirmed only once that router is back, or with `--despite-partition`.

**Tester.** Its script holds, and its test fails with the programs of 0.4.0. Nothing else was tried.
