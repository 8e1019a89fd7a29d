# host-uses-the-placeholder: the host sent into the mesh from addresses that nobody answers

**State:** fixed.

**How it showed.** Found by a tester, in three ways, each with no alarm and no count.

| the host | what happened |
|---|---|
| has `route_localnet=1`, as kube-proxy sets it | It sent from 127.0.74.75. Its pings and ICMP errors vanished, so customers' TCP to a narrow LAN stalled |
| has a `redirect` rule for what leaves the mesh | Connections went to 127.0.74.75, even with a certified address on `tally0` |
| masquerades into `tally0`, and its first address is a wire's | It took that address, and 0 of 10 pings were answered |

**Cause.** All three ask the device for an address. It had only a placeholder, which was thought to be inert, and which sorts before any other.

**Fix.** [The device borrows the host's best IPv4 address](../../decisions/own-routes.md#ipv4-borrows-again), or the operator's on that device, and has the placeholder only while it has borrowed none. Then the routes always name a source.
What that leaves is [a bug of its own](../open/nat-needs-an-address-on-tally0.md).

**Test.** [test_tun_address.py](../../../tests/e2e/test_tun_address.py). Four older tests looked for the placeholder, or for an IPv4 source on the routes. They look at the device's address instead.

**Cost.** One address shows on two devices. If it leaves the host, as by VRRP, the copy follows within milliseconds, but stays for as long as `tallyd` is paused, or is away while systemd holds its device.
