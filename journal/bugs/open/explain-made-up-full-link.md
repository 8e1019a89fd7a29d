# explain-made-up-full-link: a liar can have `tally explain` name a full link that does not exist

**State:** partly fixed; the rest was not reached.
**Known issue:** A liar can make `tally explain` call a link to any router that was not heard full, though there is no such link. It can also hide a full link that leads to itself.

**How it showed.** [A second reader](../../runs/second-reading-twins.md) compared the command with the page, which goes by the map.

**Cause.** `crowding_in` asks only that the far end name the link too, if it was heard. The map would settle it, but takes seconds in a large mesh.

**To try.** Check the link against the certificate of the router that names it.

**Test.** `test_explain_takes_no_made_up_link_to_an_unheard_router_for_full` is expected to fail.
