# retired-router-stops-a-rotation: a rotation waited for a router that was retired

**State:** fixed.

**Found by.** A tester.

**How it showed.** A retired router was still in a neighbour's certificate, and all routers had restarted since. `tally key rotate` called it out of touch.

**Cause.** `living_on` struck out only routers whose certificate is held. That came with the fix of [rotation-in-a-partition](rotation-in-a-partition.md).

**Fix.** It also strikes out one whose latest pardon the folder itself has signed with no new key. The pardon alone would not do: a router with a new key may just be off.

**Test.** `test_a_rotation_does_not_wait_for_a_retired_router_whose_certificate_nobody_holds` in `test_stale_folder.py`.

**Cost.** A backup from before the retirement cannot know, and needs `--despite-partition`.
