# cut-off-routers-miss-an-undo: routers that stepped back behind a cut refused the order that ended their `avoid`

**State:** fixed.

**How it showed.** Found by a second reader. The mesh was split, an `avoid` was undone on one side, and both sides stepped back an hour. When the cut healed, the other side kept the `avoid`.

**Cause.** The later order was dated ahead by then, and no word of its [move](../../decisions/dates-across-a-step.md) counted if it would end an `avoid`, however many neighbours gave it.

**Fix.** It is taken from one neighbour if it has moved no further back than that `avoid`, as it would have been taken had the mesh never stepped. Otherwise more than `f` neighbours, or all, must send it with the same move.

**Test.** `AStepOfTheMesh.KeepsNoLaterOrderFromRoutersThatWereCutOff` and `AStepAheadAndBack.KeepsNoOrderOfTheTimeBetweenFromRoutersThatWereCutOff`, one for each rule.

**Cost.** A router keeps the last such order of each neighbour in memory, until its next step.
