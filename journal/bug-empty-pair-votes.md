# empty-pair-votes: two routers with empty disks called themselves caught up, and sealed the empty set

**State:** partly fixed.
**Known issue:** Routers that have all lost their disks, and reach only each other, forward without the old verdicts; if they outnumber the neighbours that they cannot reach, they also take the mesh for new and seal.

**How it showed.** `promise-check amnesia`: two neighbours come back with empty disks behind a cut, and each seals nine epochs without a conviction that all others seal.

**Cause.** Any exchange of ledgers counted as catching up, even with a ledger that knew nothing.

**Fix.** A router has a *history* if its disk says so, or it has exchanged ledgers with a neighbour that has one. The end mark of a ledger says which, and is sent again when a history arrives later.
Without one a router seals nothing and is `catching_up`. A new mesh has none anywhere, so a router also gains one when links that are up join it to more than half of the routers that its certificates name.

**What is left, and why.** The pair still brings its link up, which row 26 of `promise-check` forbids until it knows the conviction. Row 32 wants that same link up within 10 s of the restart.
The cut lasts 12 s, and the play deletes all that the two had stored, so nothing can tell them of the conviction in time. No router can hold both rows in that play. Promise 5 decides: traffic between correct routers flows.
And a group of empty disks sees exactly what it would in a new mesh whose other routers have yet to start. Any rule that lets such a mesh seal lets the group seal too. To wait for every router would let one absent router stop a new mesh.

**Test.** `TwoEmptyDisksThatReachOnlyEachOther.SealNothingUntilTheyReachTheMesh` (10 epochs each without the fix) and `AnEmptyDiskTwoHopsFromOneThatWasKept`. `ANewMesh` and `AnEmptyDiskBesideOneThatWasKept` guard against overdoing it.
In `amnesia` the wrong seals fell from 18 to 0, and row 26 keeps its two cases of the link. The expected failures are `BringNoLinkUpWithoutTheVerdicts` and `EmptyDisksThatOutnumberTheNeighborsThatTheyCannotReach`.

**Cost.** A new mesh seals nothing, and gives no verdicts, until most of the routers that it knows of are joined. The disk has one more entry, `history`.
