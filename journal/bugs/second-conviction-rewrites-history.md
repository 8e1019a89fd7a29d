# second-conviction-rewrites-history: a second conviction takes the place of the first

**State:** not reached.
**Known issue:** If a pardoned router is convicted again, the page and `report.html` show one incident, with the first one's harm and the second one's date.

**How it showed.** A tester attacked from one lab router, pardoned it, and attacked again 12 s later. The first conviction vanished, and two correct routers showed as accused while no verdict was in force.
The report gave "20.6 s longest harm" for two bursts of 0.2 s, and quoted evidence that the pardon had voided.

**Cause.** `holdings_of`, in `src/cli/incident/story.cc`, keeps one period for each verdict's id. `add_strikes`, in `src/cli/web/view.cc`, keeps one for each attacker.

**Test.** `test_a_router_that_is_convicted_twice_has_two_incidents`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail. It reads the report of a simulated run.
