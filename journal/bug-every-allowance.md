# every-allowance: attackers take each of the account's allowances in turn

**State:** open.
**Known issue:** Two routers in a row and an accomplice can drop up to 29% of a segment's packets for 30 s with no verdict, by spreading the loss over overflow, resets and late junk.

**How it showed.** `bench/unpunished.py` [searched for the best plan](../docs/results/unpunished.md).

**Cause.** `Accounts::compare` and `credit_outage` take off each allowance before the test for 1%, and nothing bounds their sum.

**Tried.** A backstop was built as an experiment: the upstream end takes raw counts, and a segment that lost 1.7% of 35 s is `unstable` whatever the excuse, but for one outage in ten minutes. That plan was then excluded in 13 s, and a new search found 7.6%. It was not kept: sound segments that really lose that much get the verdict too (76 in `rolling-pause`), which breaks the limits of 13 acceptance scenarios.

**What no fix can do.** One outage, of 5.5% in that 7.6%, looks to every correct router exactly like a cut link, which promise 1 calls only a failed link.

**Test.** The best plan is on the edge of every allowance, and went unpunished on only one seed of six. So the test plays a milder one. `AGangThatTakesATenthOfHalfAMinuteInAllowances.IsExcludedWithinAMinute` is expected to fail. On seeds 1 to 6, over 10% of 30 s is lost with no verdict. Its scenario is `tests/hostile/open/every-allowance.yaml`.
