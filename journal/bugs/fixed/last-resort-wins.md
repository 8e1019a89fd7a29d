# last-resort-wins: after an upgrade, a host's black hole for the mesh's prefix took all the mesh's traffic

**State:** fixed.

**How it showed.** Found by a second reader, in upgrades from 0.2.0 with the TUN device held and not. A host had `unreachable 10.0.0.0/8 metric 9999`, to keep traffic off its default route while `tallyd` is down.
Another had FRR's `ip route 10.0.0.0/8 Null0`, to announce that aggregate. Both reached the mesh before, and nothing afterwards, with no alarm. The rig of `testbed/promises` has such routes too.

**Cause.** The fix of [frr-route-is-displaced](frr-route-is-displaced.md) gave `tallyd`'s routes nearly the worst metric.

**Fix.** The thread that follows the kernel's routes picks out those two kinds. Beside a route with a metric over 2048, `tallyd` adds a route with 2048, so the kernel ranks all as it used to.
Beside FRR's null route it adds the prefix's halves. A start keeps what it finds of both until the host's routes have been read.

**Not chosen.** Halves for both kinds would also beat a third route that should win. The metric 2048 for both makes FRR withdraw its null route, and then nothing shows that it is still wanted.

**Test.** [test_last_resorts.py](../../../tests/e2e/test_last_resorts.py), which fails before. The test of what an earlier version leaves on the device now waits for the old routes to go.

**Cost.** A last resort wins for a moment when it is added, and when the device is new. FRR's null route to a single address wins for good, and so does a next hop of BIRD's with a metric over 2048, since those may be a full table.
