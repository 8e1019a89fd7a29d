# egress-blames-its-upstream: an egress laid its drops to its customer with the default prefix

**State:** partly fixed; the rest was not reached.
**Known issue:** If an egress's customer has a prefix, other than a default one, that covers another router's customer, what the egress drops of that one is reported as its own customer's loss.

**How it showed.** A tester gave an egress the customer `upstream: [0.0.0.0/0]`, and had it refuse 50 packets of another router's customer. That one was told of no loss, and `upstream`, which had sent nothing, of 50.

**Cause.** The egress looked the source up as if the packet had entered there.

**Fix.** A default prefix claims only what enters at its own router. Such drops are now `undelivered`.
Any other prefix still claims its sources at an egress, since that is how a customer with several sites is named there. So an aggregate that covers another router's customer needs that one named beside it, as the guide now says.

**Test.** `test_an_egress_lays_no_drop_to_its_customer_whose_prefix_covers_the_sender`. Its case with the default prefix fails without the fix.
A second reader ran the tester's script with `10.0.0.0/8` and with `0.0.0.0/1`, and got the same wrong answer as before. The case with an aggregate is expected to fail.

**Cost.** None.
