# step-back-outdates-a-pardon: after a step back, an author with an empty disk ignored a pardon or a `clear`

**State:** fixed.

**How it showed.** A tester suspected it from reading, and the simulator showed it.

**Cause.** Such an author has only its declaration's date, which lay after every pardon and order of the next hour.

**Fix.** A declaration signs its shift: see [dates across a step](../../decisions/dates-across-a-step.md).

**Test.** `AStepOfTheMesh.KeepsNoPardonFromEnding…` and `KeepsNoClearFromEnding…`, which fail before.

**Cost.** None.
