# drops-go-to-the-wider-customer: an egress's drops were laid to the customer whose prefix holds the victim's

**State:** fixed.

**How it showed.** A tester gave an ingress `retail`, and `acme` within it, and the egress only `retail`. The egress refused 50 of acme's packets. With both asked, acme had lost none, and retail, which had sent none, 50.

**Cause.** An egress goes by its own names, and its counts took the place of what it had told the ingress.

**Fix.** An egress that lacks the customer that is asked about no longer explains its drops away by laying them to others. Each router also says which customers lie within that one. If the ingress has one there that the egress lacks, the egress's drops are `undelivered`: anybody's.
The egress's own metrics still go by its own settings, which is all that it knows.

**Test.** `test_nor_to_one_within_which_the_ingress_has_another`. The case `as-another` of `test_what_an_egress_dropped_outlasts_its_disk` had expected that acme hears nothing of its drops under another name. Its egress now has acme too, with another prefix, so that the same counts are tested.

**Cost.** A customer that is not named at an egress is told of more packets that may have been its own.

**A second reader** checked that edit. The assertions are as before, and the new test has an egress that lacks acme.
