# drain-lost-to-another-mesh: a stay in another mesh ended a router's lasting drains

**State:** fixed.

**How it showed.** Found by a second reader of [drain-follows-to-another-mesh](drain-follows-to-another-mesh.md), in both ways, with all other routers stopped.

**Cause.** The store has room for one owner's drains. And those of an earlier release go to whoever starts there first.

**Fix.** Each later owner has an entry of its own, and the first is named only when a link comes up.

**Test.** `test_a_drain_in_the_other_mesh_erases_none_of_the_old` and `test_wrong_files_at_the_first_start_after_an_upgrade_take_no_drains`. No new tester has tried this fix.

**Cost.** None.
