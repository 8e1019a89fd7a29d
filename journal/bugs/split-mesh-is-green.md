# split-mesh-is-green: the page looks well while the mesh is cut in two

**State:** not reached.
**Known issue:** If the mesh is partitioned and `tally web` still reaches every router, the page has a green headline and no warning.

**How it showed.** A tester cut two routers off a lab's mesh. The links were drawn as down, but nothing else warned, while a customer delivered nothing.

**Cause.** `headlineOf`, in `src/cli/page/js/app.js`, goes by verdicts and by who answers. Nothing asks whether the links that are up join all routers.

**Test.** `test_a_mesh_that_is_cut_in_two_is_not_green`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
