# dead-page-is-green: the page looks well after its server has died

**State:** fixed.

**How it showed.** A tester killed `tally web`. The banner stood beside "Nothing is excluded" and "11 of 11 routers answer". With the server suspended, it came after 31 s.

**Cause.** In `src/cli/page/js/app.js` only the banner depends on `stale`, and a request may take 30 s.

**Fix.** When a request fails, or has taken 5 s, the headline and the title become "No news since", and nothing on the page says "live", "now" or "none".

**Test.** `test_a_page_whose_server_has_died_or_hangs_does_not_go_on_as_if_live`, in `tests/e2e/test_page_gaps.py`.

**Cost.** The page is also out of date while its server waits that long for routers, and says so.
