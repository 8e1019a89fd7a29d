# idle-edge-loses-everything: an idle edge said that the customer `other` had lost 100%

**State:** fixed.

**How it showed.** A tester started an edge, sent nothing, and was told that 4 of 4 packets had no route.

**Cause.** The kernel sends its multicast reports on every device, and all that was read from the TUN device counted as a customer's.

**Fix.** Multicast that is meant for the link itself ends at the router, and is not counted.

**Test.** `test_what_a_host_says_to_its_own_link_is_no_customers_loss`. It fails without the fix.

**Cost.** A look at three bytes of each packet at an ingress.

The tester's script demands status 0, and an answer with no packets from one router now has 3. It holds once that is allowed.
