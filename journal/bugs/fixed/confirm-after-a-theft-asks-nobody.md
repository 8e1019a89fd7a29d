# confirm-after-a-theft-asks-nobody: after a theft, `key confirm` took one router for the whole mesh

**State:** fixed.

**Found by.** A tester.

**How it showed.** A thief had certified the mesh's first router. After `--disown`, one router of eight had the new key, and `key confirm` said that every router had.

**Cause.** A correct router keeps a disowned certificate in its map. The tool stopped reading at that one, and [threw the failure away](confirm-forgets-the-mesh.md).

**Fix.** A certificate that the key does not bear out is passed over. Its router stays in the roster, as its neighbours link to it.

**The same mistake elsewhere.** The tool stopped at a disowned pardon too, and so missed the true ones after it.

**Test.** `test_a_disowned_certificate_in_the_map_hides_no_router_from_the_confirmation` in `test_after_a_theft.py`.

**Cost.** A liar can have the tool check 1,024 false signatures for each list, where it was one.

**Tester.** Its script holds, and its test passes with three routers of seven at 0.4.0.
