# two-steps-stretch-an-avoid: a router that missed the second of two opposite steps kept an `avoid` too long

**State:** fixed.

**How it showed.** Found by a second reader, in the simulator. The mesh stepped 100 s ahead, and back while an ingress was down. That ingress then gave an `avoid` 150 s, and all others 50 s.

**Cause.** Its neighbours' [moves](../../decisions/dates-across-a-step.md) added up to nothing, which was also how a router said that it knew of none.

**Fix.** A router sends a move only if it knows of one, and then a move of nothing counts too.

**Test.** `AStepAheadAndBack.LeavesAnOrderItsLengthAtAnIngressThatSawOnlyTheFirst`, whose case fails before.

**Cost.** None.
