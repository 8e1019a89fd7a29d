# two-time-zones: the page mixes the browser's time zone with the server's

**State:** not reached.
**Known issue:** The page gives events in the browser's time zone, and "as of" in that of `tally web`, and names neither. A fresh view can look hours old.

**How it showed.** A tester, in a browser in Tokyo's zone, with the server in UTC.

**Cause.** The server writes that sentence, in `signers_text`, and the browser all other times.

**To try.** Send the time as a number, and name the zone once.

**Test.** `test_all_times_on_the_page_are_in_one_zone` is expected to fail.
