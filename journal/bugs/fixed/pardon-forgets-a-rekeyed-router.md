# pardon-forgets-a-rekeyed-router: a router that was off, and had once been pardoned, passed for retired

**State:** fixed.

**Found by.** A tester.

**How it showed.** One router was off while all others restarted. `tally pardon --file`, without the folder, exited with 0 and named nobody.

**Cause.** A pardoned router whose certificate nobody had was taken for retired.

**Fix.** A router is in the roster while a certificate links to it. It takes its dead certificate, and no sign of a new one, to show that it is retired.

**Test.** `test_a_router_that_is_off_is_not_taken_for_retired_because_it_was_once_pardoned` in `test_roster.py`.

**Cost.** A retired router that is still in the mesh file is named as not confirmed, if all have restarted since and the folder is not at hand.

**Tester.** Its test fails with the programs of 0.4.0. Nothing else was tried.
