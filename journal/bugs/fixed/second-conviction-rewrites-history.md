# second-conviction-rewrites-history: a second conviction takes the place of the first

**State:** fixed.

**How it showed.** A tester attacked from one lab router, pardoned it, and attacked again 12 s later. The first conviction vanished, and two correct routers showed as accused while no verdict was in force.
The report gave "20.6 s longest harm" for two bursts of 0.2 s, and quoted evidence that the pardon had voided.

**Cause.** `holdings_of`, in `src/cli/incident/story.cc`, keeps one period for each verdict's id. `add_strikes`, in `src/cli/web/view.cc`, keeps one for each attacker.

**Fix.** Events and statuses give the generations of the blamed keys, and `cli/incident/incidents` keeps [one incident for each](../../decisions/incidents-by-key.md). Each shows only evidence against its own keys. A report ends an attacker's harm at each pardon.

**Test.** `test_a_router_that_is_convicted_twice_has_two_incidents`, in `tests/e2e/test_page_incidents.py`. The next test there keeps the page open on plain `tallyd`, through a pardon and a second conviction.

**Cost.** `verdicts` in the JSON can hold one id twice, though only once in force. The first conviction's evidence is then only in its file, and a simulated run keeps none.

A second reader compared `test_page_incidents.py` and `test_page_gaps.py` with the expected failures that they replace. All twelve are there, each as strict.
