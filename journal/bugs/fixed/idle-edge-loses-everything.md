# idle-edge-loses-everything: an idle edge says that the customer `other` has lost 100%

**State:** fixed.

**How it showed.** A tester started an edge, sent nothing, and was told that 4 of 4 packets had no route.

**Cause.** The kernel sends its multicast reports on every device, and all that is read from the TUN device counts as a customer's.

**Tried.** [A patch](idle-edge-loses-everything.patch) drops link-scope multicast at the ingress, uncounted. The tester's case held, but five other tests failed, so it was undone.
Such packets cross the mesh today if the host routes them there, and every drop must be counted.

**Fix.** Such a packet counts as `no_route`, and for no customer, unless the host names a gateway for it. So it no longer follows a default prefix either, to an egress that would refuse it.

**Test.** `test_what_a_host_says_to_its_own_link_is_no_customers_loss`, which fails before.

**A second reader** found that the fix also dropped such packets with a source that is not the host's, which `test_well_formed_packets_that_fit_arrive_byte_for_byte[vrrp]` wants carried. Those cross the mesh again.
The edits to `test_complaint.py` are as strict as before.
