# no-counts-unsaid: an ingress that has lost its counts is left out of the answer in silence

**State:** fixed.

**How it showed.** A tester found it on real routers. acme lost all that it sent at b, and b came back with an empty disk. The answer was that acme had lost nothing.

**Cause.** A router with no figures was dropped before the caveats were written.

**Fix.** A router that has the customer says from when it has counts, and the answer keeps every router whose counts begin within the time asked for.

**Test.** `test_an_ingress_that_has_lost_its_disk_says_from_when_it_has_counts`. The test on real routers fails with 0.2.0.

**Cost.** None.
