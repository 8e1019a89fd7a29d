# quiet-ipv6-routes-stay-gone: IPv6 routes that the kernel removed in silence were not put back

**State:** fixed.

**How it showed.** Found by a tester. With `net.ipv6.route.skip_notify_on_dev_down=1`, IPv6 was switched off and on for `tally0`. After 12 s all its IPv6 routes were missing.

**Cause.** The kernel then announces no deletions.

**Fix.** That of [replaced-route-stays-gone](replaced-route-stays-gone.md). When one of its own routes is found missing, `tallyd` also reads all others again, since they may have gone as silently.

**Test.** `test_ipv6_routes_come_back_although_the_kernel_has_removed_them_in_silence` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py).

**Cost.** A reading of the whole table whenever one of `tallyd`'s routes is deleted.

**A second reader** checked the moved test. The step that it lost, in which the kernel tells of the removal, is the case `ipv6_off` in `test_stale_routes.py`.
