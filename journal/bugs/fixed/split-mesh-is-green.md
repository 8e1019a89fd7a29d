# split-mesh-is-green: the page looks well while the mesh is cut in two

**State:** fixed.

**How it showed.** A tester cut two routers off a lab's mesh. The links were drawn as down, but nothing else warned, while a customer delivered nothing.

**Cause.** `headlineOf`, in `src/cli/page/js/app.js`, goes by verdicts and by who answers. Nothing asks whether the links that are up join all routers.

**Fix.** The page takes its caveats from `Coverage`, as every command does. Green needs an answer without caveats, and every router within reach of the others. If those heard are in several parts, the headline says so.

**Test.** `test_a_mesh_that_is_cut_in_two_is_not_green`, in `tests/e2e/test_page_gaps.py`.

**Cost.** None.
