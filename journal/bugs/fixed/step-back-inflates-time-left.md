# step-back-inflates-time-left: after a step back, a verdict's time left was too long by the step

**State:** fixed.

**How it showed.** A tester saw 4,160 s left of a verdict that had 560, at its authors too. `explain` also put its end before its beginning, which is [a bug of its own](events-keep-a-wrong-date.md).

**Cause.** The probation was added to the declaration's date, though that was now ahead.

**Fix.** A declaration signs its shift, and others count from the earlier of its two dates: see [dates across a step](../../decisions/dates-across-a-step.md).

**Test.** `AStepOfTheMesh.HasNoRouterShowMoreTimeLeftThanThereIs`, which fails before.

**Cost.** A few bytes in a declaration, once the mesh has stepped. After a step forward others give too little, as before: they promise only the least.
