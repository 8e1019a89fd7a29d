# cut-is-forgotten: the page forgets a link's cut if one of its ends then crashes

**State:** not reached.
**Known issue:** If a router crashes while one of its links is down, and within 15 s of that link's failure, the page's history shows only the crash.

**How it showed.** A tester, in a browser, cut a link for 22 s and crashed one of its ends 3 s later. Those very steps kept both rows in a lab of six routers, so that case may have a further cause. A crash during a cut of 14 s loses the cut every time.

**Cause.** `explains` in conditions.js lets a router's outage stand for any of its links' that began up to 15 s earlier.

**To try.** Allow only a few dead times there, or split the link's outage at the router's.

**Test.** `test_a_cut_stays_in_the_history_when_one_of_its_ends_crashes_during_it` is expected to fail.
