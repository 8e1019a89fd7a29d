# idle-edge-loses-everything: an idle edge says that the customer `other` has lost 100%

**State:** tried and failed.
**Known issue:** An edge counts its kernel's few multicast reports as lost packets of the customer `other`, so while it is idle it says that `other` loses 100%.

**How it showed.** A tester started an edge, sent nothing, and was told that 4 of 4 packets had no route.

**Cause.** The kernel sends its multicast reports on every device, and all that is read from the TUN device counts as a customer's.

**Tried.** [A patch](idle-edge-loses-everything.patch) drops link-scope multicast at the ingress, uncounted. The tester's case held, but five other tests failed, so it was undone.
Such packets cross the mesh today if the host routes them there, and every drop must be counted.

**Left to try.** Keep such a packet out of the customers' counts only when it has no route, in `Forwarder::take`.

**Test.** `test_what_a_host_says_to_its_own_link_is_no_customers_loss` is expected to fail.
