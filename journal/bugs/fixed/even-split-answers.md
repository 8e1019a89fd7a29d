# even-split-answers: half of a mesh speaks for all of it

**State:** fixed.

**How it showed.** A second reader cut eight real routers into two rings of four, and had one ring convict a router. At the other, `tally show exclusions` showed no conviction, with status 0.

**Cause.** Signers counted as cut off only if they reached under half of the mesh, so each half passed for the whole.

**Fix.** They count so too if no router that was heard reaches over half, and no more than half were heard or have signed. The map of a router that has just started can lag, so the tool tries again for 1 s before it says so. A NOC that hears both halves still gets a complete answer.

**Test.** `test_neither_half_of_an_even_split_speaks_for_the_mesh`, in `tests/e2e/test_whole_answers.py`.

**Cost.** While exactly half of the routers are off, signed answers exit with 3. An answer from a site that is cut off takes 1 s longer.
