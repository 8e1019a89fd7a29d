# page-never-hears-a-router

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. If a router's socket is silent when `tally web` starts, the page never shows the harm that it reports.

**Cause.** `Mesh::of_sockets` asks for names once, and a silent socket keeps its path as its name.

**Fix.** While a socket that goes by its path answers, `tally web` asks it again for its name and the proof.

**Test.** `test_a_router_that_was_silent_when_the_page_started_is_heard_later`, in `tests/e2e/test_page_gaps.py`.

**Cost.** A socket that never proves its name costs a round of questions for each view.
