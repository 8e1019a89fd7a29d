# customer-source: the firewall dropped customers' packets by their source

**State:** fixed.

**How it showed.** Found by a tester. An egress had its default route by a device of the underlay. Packets for its customers from an address that it did not route into the mesh were all dropped, although the guide says that such sources are not checked.

**Cause.** To keep answers off a wire ([underlay-flood](../open/underlay-flood.md)), the firewall dropped whatever would be answered by one.

**Fix.** A packet for a customer now passes, and its source is noted for two minutes. What is dropped is any customer's packet and any ICMP error to that source, if they would leave by a wire. Packets for the host itself are dropped as before, and so is any that cannot be noted.

**Test.** `test_a_customer_gets_packets_from_a_source_beyond_a_wire_but_no_answer_goes_there` in tests/e2e/test_egress_host.py. The tests of underlay-flood are unchanged.

**Cost.** Two nftables sets of up to 65,536 entries. Where customers' own traffic leaves by a device that counts as a wire, it stops for each address that has sent to any customer through the mesh, and a compromised router can choose those: leave that device out of `underlay_devices`.

**Second reader.** A tester attacked the firewall on real routers, and found it weaker in two ways. Only pairs of addresses were noted at first, so a service that answered from another of its host's addresses put 220 of 220 answers on the wire. And one packet from the mesh stopped a chosen pair's transit from one wire to another. Both are mended, with tests that failed before: `test_nor_does_one_from_another_of_the_customers_addresses` and `test_a_packet_from_the_mesh_cannot_stop_what_passes...`. The first case passes.
