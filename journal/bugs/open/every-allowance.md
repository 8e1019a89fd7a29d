# every-allowance: attackers take each of the account's allowances in turn

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A dropper that resets another link of a segment after each second of total loss gets no verdict for one such outage on each, so two routers in a row can drop 14% of a segment's packets for 30 s.

**How it showed.** `bench/unpunished.py` [searched for the best plan](../../runs/earlier-results/unpunished.md).

**Cause.** `Accounts::compare` and `credit_outage` take off each allowance before the test for 1%, and nothing bounds their sum.

**Fix.** A [backstop](../../../src/core/control/audit/loss_judge.cc) is above the allowances: debits and undeclared overflow may not add up to 1.7% of 35 s. A burst of overflow beyond that is no longer excused, so its router must say that it is `congested`, or the segment is `lossy`.
One missing protected packet used to make any plea of overflow good for that interval, and no longer does. [A new search](../../runs/earlier-results/unpunished.md) finds 18.3%, where it found 28.5%, and 11.8% of that by outages alone. The figures for one small customer are unchanged, as its loss is hardly 2% of the segment.

**Tried.** With no burst at all, `rolling-upgrade` has 13 routers `congested`, and allows 8. With the bounded one it has 5, and before it had 4. So a segment that has carried packets for under 30 s, such as a detour, keeps its burst.
A first backstop counted late packets too. In `edge-of-life` one faulty ingress then had a sound segment called `lossy`, so they are left to the overdraft of 1% in a minute.
Two attempts to count outages gave sound segments verdicts: see [rare-blackouts](rare-blackouts.md).

**What is left.** An outage looks to every correct router exactly like a cut link, which promise 1 calls only a failed link, and a rolling restart needs the whole ration. What arrives of the packets that are credited for it also stands in for others of that interval.
On a segment of under 13 packets a second, 2% of 30 s is within the 4 packets that overflow may always explain.

**Test.** `AGangThatTakesATenthOfHalfAMinuteInAllowances` had no verdict, and has one after 18 s. `AnAccount` has a test for each of the three rules. The two tests that said how much `AGangThatTakesEveryAllowanceInTurn` hides are turned round.
`AGangThatTakesOnlyOutagesAndNormalOverflow` is expected to fail.

**Cost.** A few more correct routers are `congested` for five minutes. No change of format.

**Second reader.** A tester overloaded real meshes without an attacker, steadily and in bursts of 1.5 and 4 s, beside thin streams, and with crashes and pauses. Routers became `congested`, and nothing was excluded. The gang itself was played only in the simulator.
The three edited tests are as strict: each now demands a verdict on a gang that takes the same or less, and `AnAccount` covers the burst of two intervals that was dropped. They had lost their control, a gang that takes a strike within its allowance and gets no verdict, and the tester put one back.

## Remembered outages

**Fix.** [A link's second costly outage](../../decisions/patient-attackers.md) gives a verdict. So the gang that resets one link again and again is excluded, and `AGangThatTakesOnlyOutagesAndNormalOverflow` has lost its mark.

**What is left.** One outage of each link. That is what three routers that crash in turn look like, and row 30 forbids a verdict for it. With normal overflow the gang takes 13.7% of 30 s and about 1.6% of ten minutes, where it took 23% and 2.8%.
`AGangThatTakesOneOutageOfEachLinkAndNormalOverflow` is expected to fail. The search of `bench/unpunished.py` was not run again.

**Edited tests.** `IsExcludedIfItOverdrawsAnyOfThem` had the old plan as its control, and that is excluded. Its cases use the new plan, so that the new rule stands in for none of them. The budget of outages is tried with resets that lose nothing, and has a control of its own.
