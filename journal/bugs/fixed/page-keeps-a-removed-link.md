# page-keeps-a-removed-link: a link that had been removed stayed down on the page

**State:** fixed.

**How it showed.** A tester took a link out of the mesh file and reloaded. `show links` no longer had it, but a fresh page listed it as down.

**Cause.** No event ends the `link_down` of a link that is gone.

**Fix.** An outage with no end counts only for a link that is on the map.

**Test.** `test_a_link_that_has_been_taken_out_of_the_mesh_is_not_down`.

**Cost.** None.
