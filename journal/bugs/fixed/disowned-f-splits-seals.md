# disowned-f-splits-seals: neighbours sealed different sets until all were rid of a forged `f`

**State:** fixed.

**Found by.** The author of the fix for [disowned-f-stays](disowned-f-stays.md). A second reader showed it on real routers.

**How it showed.** A forged `f` of 32 had ended a conviction. All routers reloaded the file that disowns it, and one restarted. That one sealed the conviction, and its neighbour the three accusations, for the same epochs.

**Cause.** Each router lowers `f` at its own restart, and went on sealing by a figure that it knew to be forged.

**Fix.** A router seals nothing from the reload that disowns its `f`, or a record in its ledger, until its restart. The guide has all reloads before the first restart, so the two kinds of seal never overlap. A router that has not been given the file still takes the forged `f` for the operator's word: it has missed a rotation.

**Test.** `test_neighbours_seal_alike_while_only_one_is_rid_of_a_disowned_f` in `test_disowning.py`. It waited for a seal of the router that has not restarted. Now it compares all epochs that both have sealed, through both restarts.

**Cost.** Those epochs have no seal at that router. Its alarm already asks for the restart.

A second reader checked the changed test: it compares every epoch, where it compared one.
