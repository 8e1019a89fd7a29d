# stalled-wire-shared-ports: a stalled wire cost datagrams on other links with `source_ports`

**State:** fixed.

**How it showed.** Found by a tester. One device stopped sending, with its carrier up, under 1.6 Gbit/s. A sound link of the same router needed 43,700 repairs, and became `lossy`.

**Cause.** All neighbours shared the sockets of the further source ports, and what waits for a device stays charged to its socket. [The fix for the first port](stalled-wire.md) did not reach them.

**Fix.** The same rule for every port: a neighbour whose datagram a full socket refuses gets one of its own for that port. If none can be spared, its datagrams leave from the port that the router listens on.

**Test.** `test_a_wire_that_has_stalled_costs_no_datagram_on_another_with_the_same_source_ports`.

**Cost.** After a stall, a descriptor for each circuit and port whose socket had filled, until the next reload. The new port may hash to another member of the bundle.

**Second reader.** Its script holds on real routers, with its control, and the edited tests are as strict as before.
