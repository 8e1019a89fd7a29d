# waits-for-the-operator: after a power cut, one router that stays away stops all sealing

**State:** impossible.
**Known issue:** When every host of a mesh or of a cut-off site has rebooted and one router stays away, or a compromised one keeps it away, the others forward and detect, but seal nothing, answer nothing and end no earlier probation until it is back or the operator runs `tally resume`; that breaks rows 18 and 34 of the promises.

**How it showed.** It is the price of [proving a store whole](../whole-stores.md), and was known before that was built.

**Why it stays.** Row 18 wants a router with a neighbour to go on sealing, and row 34 wants a probation to end by itself. Row 26 wants a router with an old disk to catch up first.
After a reboot, a kept disk and a backup are the same bytes. So routers that have all rebooted have the same inputs whether or not the one that is away holds a verdict which they have lost, and they seal in both cases or in neither.
The user's rule decides: a fault may cost time, but never a right answer.

**What limits it.** A restart of `tallyd` is no reboot, and one router that has stayed up is enough for all that reach it. An alarm names the missing routers after 20 s. New blame is still exported, and verdicts given since the start still end.

**In random runs.** 2 of 500 meet it, from seed 93000000: in 93000046 and 93000265 every disk is torn, and an attacker keeps its links from staying up. The simulator has no operator, so their check that routers go on sealing fails, where release 0.1.0 passes it.
In the first, each return of the attacker also put off the alarm. `AMeshThatRebootsWhileOneRouterKeepsRestarting` guards that mend.

**Test.** `AMeshThatRebootsWithoutOneRouter.GoesOnSealing` is expected to fail. `AMeshOfWhichOneRouterStaysOff` has what does hold.
