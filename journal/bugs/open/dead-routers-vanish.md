# dead-routers-vanish: after the others have restarted, routers that stay dead vanish from the page

**State:** not reached.
**Known issue:** If all routers stop and only some come back, the page neither draws the others nor lists their outage. It says "9 routers" beside "9 of 11 routers answer".

**How it showed.** A tester, in a browser, crashed nine routers for 4 s and the other two for 25 s.

**Cause.** By reading: the page draws the routers' present map, and restarted routers have no advertisement of those that are dead.

**To try.** Draw also each router that a certificate names as a neighbour, or that the last view had.

**Test.** `test_routers_that_stay_dead_after_a_restart_of_all_are_drawn` is expected to fail.
