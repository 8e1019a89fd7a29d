# waits-for-the-operator: after a power cut, one router that stays away stops all sealing

**State:** partly fixed; the rest is impossible.
**Known issue:** When every host of a mesh or of a cut-off site has rebooted, its routers forward and detect, but seal nothing, answer nothing and end no earlier probation until one that has stayed up is back or the operator runs `tally resume`. So does a router whose host has no synchronised clock. That breaks rows 18 and 34 of the promises. A single rebooted router waits likewise behind a cut, if no router there has stayed up and at most half of the mesh is there with a history.

**How it showed.** It is the price of [proving a store whole](../../decisions/whole-stores.md), and was known before that was built. Since [no history begins by itself](../../decisions/the-operators-word.md), a mesh that is all back waits too.

**Why it stays.** Row 18 wants a router with a neighbour to go on sealing, and row 34 wants a probation to end by itself. Row 26 wants a router with an old disk to catch up first.
After a reboot, a kept disk and a backup are the same bytes. So routers that have all rebooted have the same inputs whether or not the one that is away holds a verdict which they have lost, and they seal in both cases or in neither.
The user's rule decides: a fault may cost time, but never a right answer.

**What limits it.** A restart of `tallyd` is no reboot, and one router that has stayed up is enough for all that reach it. An alarm names the missing routers after 20 s. New blame is still exported, and verdicts given since the start still end.

**In random runs.** 15 of 5,000 met it, from seed 2379033295, and two of 500 before. In each, every router had lost its mark, and an attacker kept routers away: ten never let their own sessions come up (`visit`), three kept resetting their links, one flooded its neighbours until they shut it out, and one kept down the only link of a correct router.
None waited for a router that the others could have reached. Such runs fail, and count against this bug. To tell it from another, add `operator_resumes: true` to the scenario: all 15 then pass.
So do all five that stopped sealing among 1,000 from seed 760705917. In each of those, every router had rebooted.

**A second reader** took that operator out of the random scenarios, which all had one for a while. The check is row 18, which this page admits to be broken, so the test was not wrong: an attacker stops all sealing until a person acts.
Nor was the replacement as strict. The manual's operator resumes one router, once. This one knows who is compromised, and tries each router every second with `--despite-partition`.
In the 15 runs it resumed 2 to 12 routers each. In three it overrode a minority's refusal, which row 68 promises, and in three it resumed a router that reached all others at that moment.
It does not ask whether a neighbour is running either. So a word that failed to spread, or a router that ignored a running neighbour, could have passed.

**Weighed.** Not to wait for a convict, which could withhold its records anyway. But it may have been pardoned and repaired, and be the only router that still holds the pardon.

In seed 93000046, each return of the attacker also put off the alarm. `AMeshThatRebootsWhileOneRouterKeepsRestarting` guards that mend.

**Test.** `AMeshThatRebootsWithoutOneRouter.GoesOnSealing` is expected to fail. `AMeshOfWhichOneRouterStaysOff` has what does hold.

## Beside a router that has only restarted

**How it showed.** Random scenario 771203218 fails on 30 of 30 seeds, and on none at a01601c2. The mesh is the line r3, r1, r0, r2, and r0 is an attacker that keeps its link to r1 down.

| second | what happens |
|---|---|
| 8.1 | r1 crashes, so r3 hears nobody |
| 11.5 | r3 restarts in 87 ms, with its store whole. That begins an [absence](../../decisions/up-to-date.md#absence) |
| 17.5 | r1 comes back with an old disk, and meets r3, which seals but does not vouch |
| 22.1 | All four restart |
| 43.4 | r1's alarm names r0 and r2, and asks for `tally resume` |

Nothing ends r3's absence: no neighbour vouches, two routers are away, and it has the only history on its side.
All 30 seeds pass with `operator_resumes: true`. They also pass if r1 keeps its disk, if r0 plays no `visit`, or without r3's first restart.

**Why r1 must wait.** Take a second run, which differs only from 8.1 s to 17.5 s.

1. At 8.1 s the link from r1 to r3 is cut, and r1 runs on. r3 hears the same silence as before.
2. r0 lets its links come up, signs a contradiction, and is convicted. r1 and r2, both correct, store that and seal it.
3. At 17.5 s r1 starts from the same old disk, and the cut heals. r0 sends r1 just what it sent in the first run.

r3 has the same inputs in both runs, and so has r1 from its start. So r1 seals in both or in neither. In the second it would seal and answer without a conviction that it had sealed itself, which row 26 forbids.
No rule holds both row 18 in the first run and row 26 in the second. r3 may seal in both, as it has forgotten nothing. A cut between r1 and r0 serves as well as the attacker.

**Why it passed before.** r3 took a short stop for none, and vouched. It would have done so in the second run too. Without a restart it still does, and that is the open part of [empty-pair-votes](empty-pair-votes.md).

**Weighed.**

| r3 could vouch if | but |
|---|---|
| its stop was short, by the monotonic clock | It is as short in the second run |
| it reaches half of the mesh, counting r1 | r1 proves nothing. That is `HEAD_COUNT` in `model/absence.pml` |
| only an attacker's link is missing | r3 cannot tell that from a cut, and the correct r2 is behind it |

**Test.** `AnOldDiskBesideARestartedRouter.*` plays both runs, with a cut for the attacker. `GoesOnSealingIfItHasLostNothing` is expected to fail.
In a build in which an absent router vouches, that router seals, and all 30 seeds pass. But `SealsNothingUntilItHasTheConvictionThatItLost` then fails.

## When NTP comes late

**How it showed.** 4 of 2,000 [random runs](../../decisions/random-simulation.md) with no attacker stopped sealing, though all routers were back. `tally sim fuzz --no-attack --seed 2815192938 --runs 1` is one.

**Cause.** A router takes its time from the host at boot, and only slewed toward it afterwards, by 5 ms a second. A mesh begins by itself only within 3 s of a synchronised clock.
In the simulator three routers rebooted with the same wrong time, and NTP set their hosts' clocks 4 s later:

| clocks were off by, s | 0 | 2 | 4 | 10 | 30, either way |
|---|---|---|---|---|---|
| first seal after the boot, s | 7 | 8 | 208 | 1,408 | 5,408 |

At that rate an hour took eight days.

**Fix.** The mesh [steps to its hosts' time](../../decisions/knowing-the-time.md) within 30 s.

**Test.** `HostsThatBootWithAWrongTime.FindTheTrueOneWithinAMinuteOfNtpAtAllOrAtMoreThanF`.

**Second reader.** Seven real routers rebooted 2 h ahead, and 27 years behind, and NTP reached their hosts 4 s apart. Both times they came back, sealed, and kept an order and a probation.
