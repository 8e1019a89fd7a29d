# egress-blames-its-upstream: an egress laid its drops to its customer with the default prefix

**State:** fixed.

**How it showed.** A tester gave an egress the customer `upstream: [0.0.0.0/0]`, and had it refuse 50 packets of another router's customer. That one was told of no loss, and `upstream`, which had sent nothing, of 50.

**Cause.** The egress looked the source up as if the packet had entered there.

**First fix.** A default prefix claims only what enters at its own router. Such drops are now `undelivered`.
Any other prefix still claims its sources at an egress, since that is how a customer with several sites is named there. So an aggregate that covers another router's customer needs that one named beside it.

**Test.** `test_an_egress_lays_no_drop_to_its_customer_whose_prefix_covers_the_sender`. Its case with the default prefix fails without the fix.
A second reader ran the tester's script with `10.0.0.0/8` and with `0.0.0.0/1`, and got the same wrong answer as before.

**Second fix.** A prefix claims a source at an egress only if it lies within the site from which that source comes: the longest certified prefix that holds it, or the host's longest route to it into the mesh. Such a prefix can only have been written for that site.
A wider one may mean the egress's own customer, so the drop is `undelivered`, which is nobody's. So is one whose source has no such site.
The case with an aggregate now passes, and `test_of_a_source_that_is_certified_to_nobody_it_goes_by_its_hosts_route` has a source from BGP.

**Cost.** A customer with several sites that is named by one aggregate is no longer named at an egress, until its sites are listed.

**A second reader** checked the edits to `test_complaint.py`: they only take marks off and add cases.
