# customers-read-metrics: a customer could read other customers' names and traffic

**State:** fixed.

**How it showed.** With the install guide's `metrics: 0.0.0.0:9475`, a customer read `/metrics`, at its own edge and across the mesh.

**Cause.** They have no login, and nothing looked at where a question came from. A management address would not have helped: Linux takes a packet for any of its addresses by any device.

**Fix.** An edge's firewall goes by the device, as [the manual](../../../docs/install/hosts.md#who-can-read-the-metrics) says. The guide has `127.0.0.1`.
To drop only what comes from `tally0` would have left the customers' own ports, and the way by the underlay to another router. To refuse `0.0.0.0` would have kept every host that followed the guide from starting, and left those whose files nobody rewrites.
A tester found that `127.0.0.1` answered a customer on a host with `route_localnet`, so a loopback address has a rule too.

**Test.** `test_who_reads_metrics.py`, of which every case fails without the fix. Two tests of idle connections made them across the mesh, and now make them by the wire.

**Cost.** Prometheus cannot ask through the mesh, nor through one edge for its neighbours. With `0.0.0.0` it cannot ask by a management device, of which `keygen` and `tallyd --check` warn. Whoever is on the underlay can still ask.
