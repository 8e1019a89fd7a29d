# wiped-router-ignores-an-avoid: after a step back, a router with an empty disk did not obey an `avoid`

**State:** fixed.

**How it showed.** A tester signed `avoid b` while all clocks were an hour ahead, and put the time server right. An ingress that then lost its disk routed through b, and said that no order was in force.

**Cause.** An order whose date is ahead was obeyed only where it had been seen to begin, and that note was not sent with it.

**Fix.** A step moves an order's date, and neighbours say how far: see [dates across a step](../../decisions/dates-across-a-step.md).

**Test.** `AStepOfTheMesh.LeavesAnOrderItsLengthWhateverBefallsTheIngress`, which fails before.

**Cost.** Nobody signs the move. That page says what a liar gains by it.
