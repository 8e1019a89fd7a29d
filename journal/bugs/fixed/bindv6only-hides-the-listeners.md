# bindv6only-hides-the-listeners: `noc` and `metrics` on `[::]` refused IPv4

**State:** fixed.

**How it showed.** Found by a tester, on a host with `net.ipv6.bindv6only=1`.

**Cause.** `TcpListener` left `IPV6_V6ONLY` to the host. The links' socket cleared it.

**Fix.** It clears that too.

**Test.** `test_listeners_on_every_address_take_ipv4_though_the_host_keeps_the_families_apart` in [test_ordinary_hosts.py](../../../tests/e2e/test_ordinary_hosts.py), which fails with the programs of 6ca0de75.

**Cost.** A host that relied on the setting to keep IPv4 clients away must name an IPv6 address instead.
