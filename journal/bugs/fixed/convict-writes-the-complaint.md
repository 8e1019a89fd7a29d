# convict-writes-the-complaint

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "A convict can have `tally explain --customer` show made-up loss, and lay it to a healthy router."

**Cause.** `ask_ingresses` sets no convict aside, and takes routes that do not begin at the router that answers.

**Fix.** Every question passes through [one place](../../decisions/one-way-to-answer.md), which sets proven convicts aside first. A route that does not begin at the router that answers is dropped, with what was traced on it; so are others' routes, tallies and segments in `show`.

**Test.** `test_a_convicts_word_is_left_out_of_every_answer` and `test_a_router_does_not_speak_of_anothers_routes`, in `tests/e2e/test_whole_answers.py`.

**Cost.** Each router is asked for its status too, and a panel for evidence if one of those asked is said to be convicted. What truly enters at a convict is left out, and the answer says so.
