# restart-at-a-step-ends-probation: authors that were stopped across a step forward lifted their verdict at once

**State:** fixed.

**How it showed.** A tester stopped both ends of an `unstable` link while the mesh stepped an hour forward. They lifted the verdict 18 to 32 s into its 600 s.

**Cause.** The book of probations was dated by mesh time alone, so the step passed for time served.

**Fix.** The book notes the shift: see [dates across a step](../../decisions/dates-across-a-step.md).

**Test.** `AStepOfTheMesh.NeitherEndsAProbationNorStretchesItWhileItsAuthorsAreAway`, which fails before.

**Cost.** After a step back that is shorter than the author was away, the probation is longer by that step. If all routers are down while the clocks change, there is no step, and the change passes for time.
