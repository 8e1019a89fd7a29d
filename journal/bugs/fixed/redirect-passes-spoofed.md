# redirect-passes-spoofed: a packet in another router's name reached the host through its NAT

**State:** fixed.

**How it showed.** Found by a tester. The host translated a service address to its own. 10 of 10 pings to it, from c in the name of b's host, arrived.

**Cause.** The router knows the ingress, but sees the destination before translation. The kernel knows who takes the packet, but not the ingress.

**Fix.** The router warns the firewall of each packet whose source is another router's, through the TUN device itself, and the input hook drops it: see [locked-firewall](../../decisions/locked-firewall.md).

**Test.** `test_the_host_hears_a_certified_address_only_from_its_own_router` in [test_translated_addresses.py](../../../tests/e2e/test_translated_addresses.py), which fails with the programs of a01601c2.

**Cost.** An egress with a TUN device looks up each packet's source. A packet that comes by a customer's second way into the mesh is written twice, and noted for a second. A packet with a TTL of 0 is refused.

**Second reader.** A tester forged packets with a TTL of 1, no payload, IPv4 options, and five chains of IPv6 extension headers. None arrived, and the same packets from the true sender all did.
A transparent proxy [heard neither](transparent-proxy-is-refused.md).
