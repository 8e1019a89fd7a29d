# last-survivor-forgets: if routers stop one by one, the page's kept view loses a convict's victims

**State:** not reached.
**Known issue:** While no router answers, the page shows the last view. If they stopped one by one, that is the last router's: it says that no trace ties damage to the convict, and that "1 of 1" routers exclude it.

**How it showed.** A tester, in a browser, convicted a router and stopped all routers one second apart.

**Cause.** `History::complete` keeps the last view that had a map, however few routers answered. Only an ingress knows whom a verdict hurt.

**To try.** Keep each verdict's fullest story beside the last view.

**Test.** `test_the_kept_view_still_has_the_victim_after_routers_stop_one_by_one` is expected to fail.
