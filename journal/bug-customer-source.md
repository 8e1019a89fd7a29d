# customer-source: the firewall dropped customers' packets by their source

**State:** fixed.

**How it showed.** Found by a tester. An egress had its default route by a device of the underlay. Packets for its customers from an address that it did not route into the mesh were all dropped, although the guide says that such sources are not checked.

**Cause.** To keep answers off a wire ([underlay-flood](bug-underlay-flood.md)), the firewall dropped whatever would be answered by one.

**Fix.** A packet for a customer now passes, and its addresses are noted for two minutes. What is dropped is the customer's answer and any ICMP error to that source, if they would leave by a wire. Packets for the host itself are dropped as before, and so is any that cannot be noted.

**Test.** `test_a_customer_gets_packets_from_a_source_beyond_a_wire_but_no_answer_goes_there` in tests/e2e/test_egress_host.py. The tests of underlay-flood are unchanged.

**Cost.** Four nftables sets of up to 65,536 entries. Where customers' own traffic leaves by a device that counts as a wire, a compromised router can now stop it for pairs of addresses that it chooses: leave that device out of `underlay_devices`.

**Second reader.** None yet.
