# site-down-shown-up: routers that died together were shown as up

**State:** fixed.

**How it showed.** Found by a tester. Two neighbours in a ring were killed at once. A minute later `tally show links` called their link `up`, `tallymesh_mesh_links_up` counted it, and the page drew both as healthy.

**Cause.** Their last advertisements never lapse, and nothing asked whether they were still in reach.

**Fix.** A router counts only the links of its own island. Once `tally` has settled the map, it calls a link `unreachable` if no way leads there from a router that answered, and the page draws that as down. The tool works that out itself, so it is no new word for a liar to vote with.

**Test.** `test_routers_that_die_together_are_not_shown_as_up`, in `tests/e2e/test_weighed_words.py`.

**Cost.** A new state in `tally show links`, and a walk of the map for each status. A router's own full status still gives the last word of both ends.

**Second reader.** A tester paused three real routers at once, in two ways, and asked on one side of the cut and on both. The links between them became `unreachable` once the dead times had run out, the count of links fell with them, and both came back. Links of a convict, and of a far side that was asked, stayed `up`.
