# late-name-empties-routes: a router that was slow to give its name seemed to have no routes

**State:** fixed.

**How it showed.** In `test_every_answer.py` at 72 routers, on four crowded cores, `tally show routes` at one socket gave no rows, with status 0.

**Cause.** The first question, for the router's name, timed out, so the socket went by its path. The next was answered. The tool keeps only the routes that begin with the router's name, and so kept none.
One that was late with the proof of its name was called an impostor.

**Fix.** For what only each router knows, a socket that gave or proved no name in time counts as silent, and the status is 3.

**Test.** `test_a_router_that_is_late_with_its_name_does_not_seem_to_have_no_routes`.

**Cost.** None.
