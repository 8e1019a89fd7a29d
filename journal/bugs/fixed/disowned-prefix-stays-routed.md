# disowned-prefix-stays-routed: a forged prefix was routed into the mesh for good

**State:** fixed.

**How it showed.** Found by a tester. A thief certified a router for a prefix that another edge reached by its uplink. That router was switched off, and the certificate disowned. After all reloads and restarts the edge still routed the prefix into `tally0`, where its packets were lost.

**Cause.** `learned_routes` held prefixes, and nothing of the certificate that they came from. They went only if the router had been removed, which cannot be told while one is out of reach.

**Fix.** Each line has its certificate's credential, and a reload or a start forgets the routes of a [dead certificate](../../decisions/dead-certificates.md). A line without one gets it from the map.

**Test.** `test_a_disowned_prefix_goes_and_a_kept_one_stays` and `test_a_file_without_credentials_is_read_and_gets_them_from_the_map` in [test_dead_certificates.py](../../../tests/e2e/test_dead_certificates.py).

**Cost.** About 130 bytes for each edge in that file. After a start the route stays for 30 s, as a removed router's does.

**Second reader.** The tester's script holds.
