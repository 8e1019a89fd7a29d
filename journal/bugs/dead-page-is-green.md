# dead-page-is-green: the page looks well after its server has died

**State:** not reached.
**Known issue:** If `tally web` dies, the page adds a banner but keeps its green headline and the word "live"; if it hangs, there is no sign for 31 s.

**How it showed.** A tester killed `tally web`. The banner stood beside "Nothing is excluded" and "11 of 11 routers answer". With the server suspended, it came after 31 s.

**Cause.** In `src/cli/page/js/app.js` only the banner depends on `stale`, and a request may take 30 s.

**Test.** `test_a_page_whose_server_has_died_does_not_go_on_as_if_live`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail. The suspended server has no test.
