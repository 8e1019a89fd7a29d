# past-crash-shown-alive: the live map forgets that a router was down

**State:** not reached.
**Known issue:** If you point at a past crash on the live timeline, the map draws the router's links as down and the router as alive.

**How it showed.** A tester pointed at the time of a crash, after the router had returned.

**Cause.** `add_map`, in `src/cli/web/view.cc`, works out which routers are down only for the present. Links have a history, from the routers' events.

**Test.** `test_a_router_is_drawn_as_down_at_the_time_of_a_past_crash`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
