# quiet-ipv6-routes-stay-gone: IPv6 routes that the kernel removes in silence are not put back

**State:** not reached.
**Known issue:** On a host with `net.ipv6.route.skip_notify_on_dev_down=1`, switching IPv6 off and on for `tally0` leaves the IPv6 routes into the mesh missing, with nothing logged.

**How it showed.** A tester did that on real routers. After 12 s all those routes were missing, and no ping was answered, in three runs of three.

**Cause.** The kernel then announces no deletions, and `RouteFollower` listens to no other news of IPv6 on the device.

**Test.** `test_ipv6_routes_come_back_although_the_kernel_has_removed_them_in_silence`, in `tests/e2e/test_host_kernel.py`, is expected to fail. Without that setting the routes must come back.
