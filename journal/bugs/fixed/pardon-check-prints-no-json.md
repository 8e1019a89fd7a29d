# pardon-check-prints-no-json: the check of a pardon printed no JSON once the router was back

**State:** fixed.

**Found by.** A tester.

**How it showed.** `tally pardon --file --json` printed nothing, so a script could not tell whether a router still lacked the pardon.

**Cause.** The refusal of a pardon that kills no key in use came before the output.

**Fix.** The object is printed as soon as the routers have been polled. The status stays 3, as the same file may be a backup's that misses the key in use: read `not_confirmed`.

**Test.** `test_the_check_of_a_pardon_prints_json_after_the_router_is_back` in `test_roster.py`.

**Cost.** None.

**Tester.** Its script holds, and its test fails with the programs of 0.4.0. Nothing else was tried.
