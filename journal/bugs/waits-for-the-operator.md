# waits-for-the-operator: after a power cut, one router that stays away stops all sealing

**State:** partly fixed; the rest is impossible.
**Known issue:** When every host of a mesh or of a cut-off site has rebooted and one router stays away, or a compromised one keeps it away, the others forward and detect, but seal nothing, answer nothing and end no earlier probation until it is back or the operator runs `tally resume`; that breaks rows 18 and 34 of the promises.

**How it showed.** It is the price of [proving a store whole](../whole-stores.md), and was known before that was built.

**Why it stays.** Row 18 wants a router with a neighbour to go on sealing, and row 34 wants a probation to end by itself. Row 26 wants a router with an old disk to catch up first.
After a reboot, a kept disk and a backup are the same bytes. So routers that have all rebooted have the same inputs whether or not the one that is away holds a verdict which they have lost, and they seal in both cases or in neither.
The user's rule decides: a fault may cost time, but never a right answer.

**What limits it.** A restart of `tallyd` is no reboot, and one router that has stayed up is enough for all that reach it. An alarm names the missing routers after 20 s. New blame is still exported, and verdicts given since the start still end.

**In random runs.** 15 of 5,000 met it, from seed 2379033295, and two of 500 before. In each, every router had lost its mark, and an attacker kept routers away: ten never let their own sessions come up (`visit`), three kept resetting their links, one flooded its neighbours until they shut it out, and one kept down the only link of a correct router.
None waited for a router that the others could have reached. Such runs fail, and count against this bug. To tell it from another, add `operator_resumes: true` to the scenario: all 15 then pass.

**A second reader** took that operator out of the random scenarios, which all had one for a while. The check is row 18, which this page admits to be broken, so the test was not wrong: an attacker stops all sealing until a person acts.
Nor was the replacement as strict. The manual's operator resumes one router, once. This one knows who is compromised, and tries each router every second with `--despite-partition`.
In the 15 runs it resumed 2 to 12 routers each. In three it overrode a minority's refusal, which row 68 promises, and in three it resumed a router that reached all others at that moment.
It does not ask whether a neighbour is running either. So a word that failed to spread, or a router that ignored a running neighbour, could have passed.

**Weighed.** Not to wait for a convict, which could withhold its records anyway. But it may have been pardoned and repaired, and be the only router that still holds the pardon.

In seed 93000046, each return of the attacker also put off the alarm. `AMeshThatRebootsWhileOneRouterKeepsRestarting` guards that mend.

**Test.** `AMeshThatRebootsWithoutOneRouter.GoesOnSealing` is expected to fail. `AMeshOfWhichOneRouterStaysOff` has what does hold.

## When NTP comes late

**How it showed.** 4 of 2,000 [random runs](../random-simulation.md) with no attacker stopped sealing, though all routers were back. `tally sim fuzz --no-attack --seed 2815192938 --runs 1` is one.

**Cause.** A router takes its time from the host at boot, and only slewed toward it afterwards, by 5 ms a second. A mesh begins by itself only within 3 s of a synchronised clock.
In the simulator three routers rebooted with the same wrong time, and NTP set their hosts' clocks 4 s later:

| clocks were off by, s | 0 | 2 | 4 | 10 | 30, either way |
|---|---|---|---|---|---|
| first seal after the boot, s | 7 | 8 | 208 | 1,408 | 5,408 |

At that rate an hour took eight days.

**Fix.** The mesh [steps to its hosts' time](../knowing-the-time.md) within 30 s.

**Test.** `HostsThatBootWithAWrongTime.FindTheTrueOneWithinAMinuteOfNtpAtAllOrAtMoreThanF`.

**Second reader.** Seven real routers rebooted 2 h ahead, and 27 years behind, and NTP reached their hosts 4 s apart. Both times they came back, sealed, and kept an order and a probation.
