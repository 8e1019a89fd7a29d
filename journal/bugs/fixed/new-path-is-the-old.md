# new-path-is-the-old: after a pardon, the page shows a detour through the convict

**State:** fixed.

**How it showed.** A tester followed the drill of docs/incident.md, and opened the ended verdict.

**Cause.** `src/core/router/harm_book.cc` gives the route in use at the time of asking as `new_route`. The detour is not kept with the harm.

**Fix.** When a verdict on a route ends, the ingress keeps the route that each victim then had, as `detour`. An ended verdict shows that. If the ingress was down just then, the new path is "not known".

**Test.** `TestAPardonedVerdict::test_shows_the_detour_that_traffic_took`, in `tests/e2e/test_page_incidents.py`.

**Cost.** One more write of the harm book, at the ingresses of victims.
