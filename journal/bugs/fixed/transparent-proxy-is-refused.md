# transparent-proxy-is-refused: a host that took packets by a policy rule got none from the mesh

**State:** fixed.

**How it showed.** Found by a tester. A mark and a table with `local default` gave the host a customer's address, as for a transparent proxy. None of 200 honest packets arrived. With NAT in their place, all did.

**Cause.** The firewall took whatever the host received for an address that is not its own for a broadcast.

**Fix.** It drops broadcasts, multicast and anycast by their type. The rest must pass the checks of its source, and may not be UDP for the router's port.

**Test.** `test_a_transparent_proxy_hears_only_what_the_host_may` in [test_translated_addresses.py](../../../tests/e2e/test_translated_addresses.py). It fails with the programs of a01601c2.

**Cost.** None for other packets.

**Second reader.** With every packet from the mesh marked for a proxy, honest ones arrived in both families. None did with the wrong ingress, with a wire's or a local customer's source, to a broadcast or anycast address, or as an ICMP redirect.
