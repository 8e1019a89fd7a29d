# earlier-victim-hurt-again

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. A router's second conviction names the victims of its first too.

**Cause.** `is_timely` in cli/incident/hurt.cc gives proven harm no lower bound in time.

**Fix.** Each count of harm has the generations of its routers' keys, and a new key begins a new count. Blame gets only the counts of [its own keys](../../decisions/incidents-by-key.md).

**Test.** `test_a_router_that_is_convicted_twice_has_two_incidents`, in `tests/e2e/test_page_incidents.py`, with the same victim and with another.

**Cost.** A lost packet costs one look-up for each router of its route. Counts that an earlier release stored have no keys, and fit any conviction for the day that they last.
