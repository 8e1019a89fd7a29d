# installed-tally-unproves-a-conviction: between the package and the restart, a conviction was called unproven

**State:** fixed.

**How it showed.** A tester installed the new package beside a running mesh of 0.2.0, and asked on a router. `tally explain` said that no router had signed for a conviction that all held, with status 0.

**Cause.** Those routers do not say which key they hold convicted. That was read as generation 0, which is another key's.

**Fix.** A word that names no key counts for the one whose evidence is shown.

**Test.** `test_a_conviction_is_proven_by_routers_that_do_not_say_of_which_key`.

**Cost.** None: a liar could have named that key.
