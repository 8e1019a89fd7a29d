# between-two-attackers: a victim swung between two attackers, beside a clean way

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A victim of two compromised routers that drop packets and reset their links can stay with them for over 30 s, though a clean way exists.

**How it showed.** Two attackers that reorder spoiled a route each, and the clean way had one router of each route. The victim kept going back to an
attacker, for 98 s.

**Cause.** Only routers were charged. A mix of two spoiled routes was never cheaper than the cheaper one, and the tie went to the shorter route.

**Fix.** The link by which each suspect last did harm costs a little more, which breaks such ties.

**What is left.** Random scenarios 2014823 and 2015371 still fail, on 3 and 6 of 12 other seeds. Why the first does is not traced. In the second, trouble that no trace can place raises every router of the route,
so three correct routers on the clean way outweigh one attacker.
On three seeds that were traced later, the clean way is overloaded and loses 40 to 70%. The starving victim then tries its suspects again, and stays while they take only 2%. They are `unstable` and never `lossy`, so [the rule for those](../fixed/back-to-the-excluded.md) does not apply.
To apply it to every suspect at an end of what is `unstable` gave no gain: 11 of 24 seeds failed, against 10.

**Tried.** A route that was spoiled in that way cost eight times its worst suspect. The scenario then failed on 1 and on 3 of 20 seeds, in place of 7. To weigh a suspect more if it also has a verdict gave no gain (8 of 20).
Neither is kept: the first was tested only together with [shunning](congestion-excuse.md), which failed `long-flows`.

**Test.** tests/sim/regressions/between-two-attackers.yaml fails without the fix, and holds with it on 12 of 12 seeds.
`OnEverySeed.AVictimLeavesTwoAttackersThatResetTheirLinks` is expected to fail.

**Cost.** None that was measured.

**Second reader.** Checked that a suspect is never the last router of the route that is kept for it, so the link after it exists. Ran the seeds above.

That test is now [a count over seeds](../../decisions/seeds.md), with the scenario's line in `tests/sim/expected-failures.txt`.

**Tried later.** Each harm began the pause of all the egress's suspects, so that a victim could not go from one to the other: 21 of 100 seeds failed, against 27. That may be chance, and it is not kept.

## Wilful harm

Traces of failing seeds showed three causes. Starving traffic went back after its pause, and at once to routers that were merely on a spoiled route. A route that had done no harm was left for one through an attacker, which had fewer suspects.
And the search went round and round the attackers' short routes. [Three rules for harm that no fault causes](../../replaced/wilful-harm.md) mend those, but were undone, and are now a patch with the tests named here. Together with the rules below, 4 of 36 seeds failed, against 11.

In those four, both attackers in a row swap packets within milliseconds of each other. The second swap seems to undo the first, which was not proved.
Attackers that only drop and reset are not hindered, as a bad wire does the same.

**Test.** `AVictimWhosePacketsWereReordered`, and the tests of `Steering` that call `harm_wilfully`.

**A second reader** found that a route's case, which can last a day, made all its later trouble wilful, even after a pardon or `tally clear`. Now only trouble within 20 s of such harm is.
`AnInvestigation.TakesNoLaterTroubleForWilfulBecauseTheRouteOnceReorderedPackets` shows it.

## Unfinished: rules for three other bugs

[The patch](between-two-attackers.patch) has their code and tests. "After" also has the rules for wilful harm, and "before" has neither.

| simulated | before | after |
|---|---|---|
| [home-through-the-unstable](home-through-the-unstable.md): from the first harm to the last, mean of nine seeds | 62 s | 41 s |
| [back-to-the-excluded](../fixed/back-to-the-excluded.md), beside a way for under a tenth: the same, on six seeds | to the end | 13 to 18 s |
| [thin-victim-comes-home](thin-victim-comes-home.md), beside a busy customer: seeds with harm for over 60 s | 11 of 18 | 6 of 200 |
| the same after a restart | 18 of 18 | 0 of 18 |
| `calm-after-storm`: mean `settled_loss` of nine seeds | 2.1% | 1.7% |
| `fuzz-62`: seeds with a stream out | 1 of 36 | 3 of 36 |

**Why they are not in the router.** The second reader saw in the code that each also acts where there is no attacker. That was not measured.

- Without the rule for 90%, traffic keeps off a suspect that is `lossy` or `unstable` for an honest fault, whatever it loses on its detour. In the patch's own test the victim loses 92%, in place of 2%.
- One more failure of an honest link that is `unstable` makes suspects of its ends, and starving traffic then stays away.
- After a restart, every honest queue that was in doubt is a suspect for up to 30 s.

The rule for a thin victim beside a busy customer only moves traffic to where there is room, and is the one to try first.
A build with all of these and [the new order of probes](../fixed/silent-dropper-keeps-a-trickle.md) had three stray failures in the marginal tests, where two are allowed: `fuzz-62` on seeds 1 and 3, and `seed-3129008313` on seed 3.

## With stretches

[The guess](../../decisions/stretches.md) ends the sum over routers. `open/two-attackers-that-reset` now fails on 1 of 40 seeds.
What is left is mostly an attacker that resets its links beside one or two others: 6 of 1,000 plain attacks, such as `tally sim fuzz --plain --seed 952000590 --runs 1`. A reset cuts the trace short, and one failure leaves no stretch, so that router stays out of the guess.
