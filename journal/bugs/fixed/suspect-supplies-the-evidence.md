# suspect-supplies-the-evidence: the accused was asked for the evidence against itself, and forged it

**State:** fixed.

**How it showed.** `tally evidence export` wrote an accused router's empty or forged file, and `explain` quoted a statement that
it had made up.

**Cause.** The first answer was taken, unread.

**Fix.** Every router that holds the verdict is asked, and the best evidence is taken: that which verifies, holds at the mesh's f,
and is not pardoned. `explain` quotes nothing that does not verify. If there is no such evidence, or no key, the export takes what
most of the routers that it does not name handed over, and warns.

**Test.** The cases on the export and on made-up statements in `test_lying_router.py` fail without the first fix. In
`tests/e2e/test_proven_blame.py`, `test_pardoned_evidence_does_not_take_the_place_of_new_evidence` fails with only the first.

**Cost.** See [one-liar-convicts-anyone](one-liar-convicts-anyone.md).

**Second reader.** The first fix took the first evidence that verified, and failing that any. So an accomplice could put pardoned
evidence in the place of a second conviction's, and a lone liar's forgery was exported without a word. Both are mended.
Another read the choice among candidates again, and found no way to put evidence that does not verify before some that does.
But the cases on forged evidence passed with signatures unchecked, as the majority carried them. They now also ask two routers only.
