# site-before-the-timeout: a site that has just been cut off speaks for the mesh

**State:** not reached.
**Known issue:** For up to `dead_time_ms` after a site of more than `f` routers is cut off, `tally` there can give an answer that lacks what the rest of the mesh has learned since the cut, with status 0.

**How it showed.** A second reader paused the one router that joined a site of three, or of five, to the rest, and gave an order in the rest. `tally show orders` in the site said "No order is in force" four times, with status 0.

**Cause.** The 2f nearest routers sign, and more than f of them are in the site. Whether they reach most of the mesh is read from their maps, which change only when the link times out.

**What a fix would take.** Signatures of most of the mesh for each answer, or a wait of `dead_time_ms` before each. Neither was tried.

**Test.** `test_a_site_does_not_speak_for_the_mesh_before_its_links_time_out`, in `tests/e2e/test_whole_answers.py`, is expected to fail.
