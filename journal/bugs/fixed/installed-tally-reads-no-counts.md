# installed-tally-reads-no-counts: between the package and the restart, `explain --customer` failed

**State:** fixed.

**How it showed.** A tester asked routers of 0.2.0 with the new `tally`, which ended with a JSON library's error.

**Cause.** It demanded the list of gaps, which those routers lack.

**Fix.** The list is optional. Whether there are gaps was always told.

**Test.** `test_counts_are_read_from_a_router_that_does_not_list_its_gaps`.

**Cost.** None.
