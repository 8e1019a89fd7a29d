# page-misleads-about-the-past: the page says `convicted` after a pardon, and drops marks with no note

**State:** fixed.

**How it showed.** A tester pardoned a router. Its incident still bore the word `convicted`, ended with "Verdict ends", and had its paths drawn on the map of "Now". After all routers had crashed, the timeline lacked the earlier failures and moves, and did not say so.

**Cause.** The page only dimmed what had ended, and no router said why it had. Failures and moves are in the routers' memory: a `tally web` that runs through the crash keeps them, and one that starts after it has none.

**Fix.** The end of blame names the routers that were pardoned, so a conviction that only lost a witness is not called pardoned. The page says `pardoned`, or `was accused` and the like, and draws an ended incident's paths only for a moment before its end. The timeline says how far back the routers' events go.

**Test.** `TestAPardonedVerdict` and `TestAMeshThatIsRestarted`, in `test_page_incidents.py`.

**Cost.** A new mesh has that note too.
