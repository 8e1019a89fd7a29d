# device-flap: the routes into the mesh did not come back with the device

**State:** fixed.

**How it showed.** After `ip link set tally0 down` and `up`, the prefixes of `routes` were gone, and nothing said so.

**Cause.** The kernel deletes them, as it does when the device loses its last IPv4 address or its MTU falls below 1,280. tallyd added them
only at a start or a reload.

**Fix.** The thread that follows the kernel adds them again whenever the device changes or notifications were lost. While the kernel
refuses, it logs `routes_missing` once, and tries every second.

**Test.** `tests/e2e/test_stale_routes.py -k device`, with those three causes. They fail without the fix. The case that first showed the bug
is the first, and an alarm no longer satisfies it.

**Cost.** One system call for each route, at each change of the device.

**Second reader.** Broke it in two ways that change nothing about the link: IPv6 switched off and on for the device, and a route deleted by
another program. The deletion of such a route now also brings it back (the cases `ipv6_off` and `flushed`).
