# disowned-f-splits-seals: neighbours seal different sets until all are rid of a forged `f`

**State:** not reached.
**Known issue:** While routers restart in turn to be rid of a disowned `max_compromised`, those that have restarted can seal other sets than those that have not.

**Found by.** The author of the fix for [disowned-f-stays](disowned-f-stays.md). A second reader showed it on real routers.

**How it showed.** A forged `f` of 32 had ended a conviction. All routers reloaded the file that disowns it, and one restarted. That one sealed the conviction, and its neighbour the three accusations, for the same epochs.

**Cause.** Each router lowers `f` at its own restart. A disowned record keeps the restarted one from sealing, as its neighbours still send it. A disowned certificate does not.

**What is left.** A router could stop sealing from the reload that disowns its `f` until its restart. That would not cover one that has yet to reload, and was only weighed.

**Test.** `test_neighbours_seal_alike_while_only_one_is_rid_of_a_disowned_f` in `test_disowning.py` is expected to fail.
