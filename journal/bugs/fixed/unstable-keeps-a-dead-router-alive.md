# unstable-keeps-a-dead-router-alive: a dead router with an `unstable` link is drawn as alive

**State:** fixed.

**How it showed.** A tester cut one link of GEANT until it was `unstable`, and crashed a router at its end.

**Cause.** `add_map`, in `src/cli/web/view.cc`, takes a link in any state but `down` for a sign that both ends live.

**Fix.** In `cli/web/outages`, a router is alive only if links that are up join it to one that answers, whatever their verdicts. A link can be listed as both down and `unstable`.

**Test.** `test_a_dead_router_is_drawn_as_down_although_one_of_its_links_is_unstable`, in `tests/e2e/test_page_gaps.py`.

**Cost.** None.
