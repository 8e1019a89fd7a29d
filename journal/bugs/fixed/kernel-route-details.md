# kernel-route-details: an expired IPv6 route was still used, and weights over 256 wrapped

**State:** fixed.

**How it showed.** Found by a tester. Packets followed an IPv6 route for 27 s after it had expired. And a group of 260 : 52 sent 6% of flows where the kernel sends 87%.

**Cause.** The kernel skips such a route at once, but tells of it only when its collector runs. Since Linux 6.12 a weight has a second byte, which was not read.

**Fix.** When a route that may lead into the mesh is due to expire, the table is read again, and expired routes are left out. A timer alone would not do, as a route's life can be renewed without a word. Both bytes of a weight are read.

**Test.** `test_an_ipv6_route_is_left_when_it_expires_and_not_when_the_kernel_deletes_it` and `Rtnetlink.ReadsBothBytesOfAWeightInAGroup`. In the tester's case the route is left at once, and the group sends 78% where its weights say 83%.

**Cost.** One reading of the table for each such expiry, at most one a second; the old route serves until it ends. A route with under 10 ms to live looks like one that lasts, so if a reading meets it just then it may stay until the kernel deletes it.

**Second reader.** A tester let a narrow route with no next hop expire inside a wide one that expires later, with the kernel's collector held off. The router then followed the wide route, as the kernel did. The weights were only read.
