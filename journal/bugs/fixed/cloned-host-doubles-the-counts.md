# cloned-host-doubles-the-counts: an edge made from another's image doubled its counts

**State:** fixed.

**Found by.** Another tester, on real routers.

**How it showed.** A new edge was made from an image of another, and got its own key and files. acme had sent 947 packets, and the answer was 1,894.

**Cause.** That of [another-routers-disk-doubles-counts](another-routers-disk-doubles-counts.md).

**Fix.** The same.

**Test.** `test_a_router_on_a_clone_of_anothers_disk_counts_nothing_of_it_and_erases_nothing`.

**Cost.** The same.

**Tried by a tester.** Its test passes. [A clone from before the upgrade](../open/early-clone-doubles-the-counts.md) is still counted twice.
