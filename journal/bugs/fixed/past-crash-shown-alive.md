# past-crash-shown-alive: the live map forgets that a router was down

**State:** fixed.

**How it showed.** A tester pointed at the time of a crash, after the router had returned.

**Cause.** `add_map`, in `src/cli/web/view.cc`, works out which routers are down only for the present. Links have a history, from the routers' events.

**Fix.** `cli/web/outages` draws a router as down while all its links were. Around its last start, a link counts as down too if its other end cannot tell.

**Test.** `test_a_router_is_drawn_as_down_at_the_time_of_a_past_crash`, in `tests/e2e/test_page_gaps.py`.

**Cost.** In a large mesh only a panel is asked for its events, so a past crash may lack witnesses. The timeline says so.
