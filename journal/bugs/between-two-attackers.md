# between-two-attackers: a victim swung between two attackers, beside a clean way

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A victim of two compromised routers that drop packets and reset their links can stay with them for over 30 s, though a clean way exists.

**How it showed.** Two attackers that reorder spoiled a route each, and the clean way had one router of each route. The victim kept going back to an
attacker, for 98 s.

**Cause.** Only routers were charged. A mix of two spoiled routes was never cheaper than the cheaper one, and the tie went to the shorter route.

**Fix.** The link by which each suspect last did harm costs a little more, which breaks such ties.

**What is left.** Random scenarios 2014823 and 2015371 still fail, on 3 and 6 of 12 other seeds. Why the first does is not traced. In the second, trouble that no trace can place raises every router of the route,
so three correct routers on the clean way outweigh one attacker.
On three seeds that were traced later, the clean way is overloaded and loses 40 to 70%. The starving victim then tries its suspects again, and stays while they take only 2%. They are `unstable` and never `lossy`, so [the rule for those](back-to-the-excluded.md) does not apply.
To apply it to every suspect at an end of what is `unstable` gave no gain: 11 of 24 seeds failed, against 10.

**Tried.** A route that was spoiled in that way cost eight times its worst suspect. The scenario then failed on 1 and on 3 of 20 seeds, in place of 7. To weigh a suspect more if it also has a verdict gave no gain (8 of 20).
Neither is kept: the first was tested only together with [shunning](congestion-excuse.md), which failed `long-flows`.

**Test.** tests/sim/regressions/between-two-attackers.yaml fails without the fix, and holds with it on 12 of 12 seeds.
`OnEverySeed.AVictimLeavesTwoAttackersThatResetTheirLinks` is expected to fail.

**Cost.** None that was measured.

**Second reader.** Checked that a suspect is never the last router of the route that is kept for it, so the link after it exists. Ran the seeds above.

That test is now [a count over seeds](../seeds.md), with the scenario's line in `tests/sim/expected-failures.txt`.

**Tried later.** Each harm began the pause of all the egress's suspects, so that a victim could not go from one to the other: 21 of 100 seeds failed, against 27. That may be chance, and it is not kept.
