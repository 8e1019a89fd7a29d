# unstable-after-a-step: a sound link is `unstable` after other routers' clocks were stepped

**State:** fixed.

**How it showed.** Random runs found it: `unstable-by-its-own-step` failed [on other seeds](../../decisions/seeds.md) about one time in fifteen, as on seed 8. Four of six routers restart with clocks 30 s behind. A few seconds later the link between the other two is `unstable`.

**Cause.** A neighbour that steps its clock ends the session before it shows its new time. The other end charged that to the link at once, and only then followed the step.

**Fix.** If the neighbour has begun a new session, a failure is charged once its clock is seen to agree, or after 6 s. The router's own step cancels it.

**Test.** That scenario has lost its line in `tests/sim/expected-failures.txt`. `ANeighbourThatStepsFirst.MakesNoLinkUnstable` plays its end on many seeds.

**Cost.** A verdict on a link that clocks keep down can come 6 s later.
