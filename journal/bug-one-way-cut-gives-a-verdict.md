# one-way-cut-gives-a-verdict: one cut makes a sound segment `unstable`

**State:** open.
**Known issue:** A single cut of one direction of a link can make a sound segment through it `unstable` or `lossy` for a probation.

**How it showed.** In random seeds 2001808 and 2012549, and on a line of three routers.

**Cause.** The sender gives such a link up after 1.4 s, and the account credits only the 1 to 1.5 s before a failure is known. The rest is a debit.

**Tried.** Not yet attempted. The lead is one more tick of credit (`kCreditTicks`), which widens [an attacker's allowance](bug-every-allowance.md) too.

**Test.** `OneCutOfOneWay.GivesNoVerdict` is expected to fail. On seeds 1 to 6, five of ten moments for the cut give a verdict. Its scenario is `tests/hostile/open/one-way-cut-gives-a-verdict.yaml`.
