# agree-counts-a-cut-off-site

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "With `f` of 3 or more, `tally agree` can succeed while a small site is cut off."

**Cause.** `without_those_behind` takes the number of links plus one for the number of routers.

**Fix.** A status says how many routers the mesh has and how many are joined to this one, both without convicts. A router that is joined to too few signers, or to under half of the mesh, has not answered.

**Test.** `test_a_site_that_is_cut_off_does_not_speak_for_the_mesh`, in `tests/e2e/test_whole_answers.py`.

**Cost.** One more walk of the map for each status. An answer from under half of the mesh now exits with 3, however many sign.

A second reader checked the edits that this way of answering made to `test_commands.py`, `test_lying_router.py`, `test_complaint.py`, `test_namesakes.py`, `test_many_routers.py` and `bench/explain.py`. The limit on requests for a liar's evidence is now for each command, as `show` checks evidence too.
