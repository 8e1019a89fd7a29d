# roster-ends-at-a-convict: without the folder, a site behind a convict passes for the mesh

**State:** not reached.

**Known issue:** If a site has restarted behind a cut, and its only way out is a convict or the router that is being pardoned, then `tally order` and `tally pardon --file --despite-partition` exit with 0 there, with no warning that the rest of the mesh lacks the change. That is so only with no more than `operator.pub` at hand. Give `--keys` the whole folder.

**How it showed.** Found by a tester of [roster-ends-at-a-hidden-certificate](../fixed/roster-ends-at-a-hidden-certificate.md), on real routers. Four routers of ten ran, and said that the mesh had nine or ten. Both commands exited with 0 in ten runs of ten. With the folder they exited with 3, and named the five that were missing.

**Cause.** `count_holders` in `confirmation.cc` looks at the mesh's size only while a router with a name is missing, and `is_whole` not at all. The site's map ends at its way out. That router is not asked, so nobody is missing.

**To try.** Count the unnamed routers also when the roster ends at a router whose certificate nobody shows, and call no confirmation whole while there are any. To count them always would let one liar's claim turn every 0 into 3.

**Test.** `test_nor_does_one_whose_only_way_out_is_convicted_or_is_being_pardoned` in [test_roster.py](../../../tests/e2e/test_roster.py) is expected to fail.
