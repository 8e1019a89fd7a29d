# new-path-is-the-old: after a pardon, the page shows a detour through the convict

**State:** not reached.
**Known issue:** Once traffic has returned to a pardoned router, the page gives the path through it as both the old and the new path of the ended verdict.

**How it showed.** A tester followed the drill of docs/incident.md, and opened the ended verdict.

**Cause.** `src/core/router/harm_book.cc` gives the route in use at the time of asking as `new_route`. The detour is not kept with the harm.

**Test.** `TestAPardonedVerdict::test_shows_the_detour_that_traffic_took`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail. Before the pardon the same page must show the true detour.
