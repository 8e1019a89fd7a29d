# one-way-cut-gives-a-verdict: one cut makes a sound segment `unstable`

**State:** fixed.

**How it showed.** In random seeds 2001808 and 2012549, and on a line of three routers.

**Cause.** The sender gives such a link up after 1.4 s, and the account credits only the 1 to 1.5 s before a failure is known. The rest is a debit.

**Fix.** The sender went on hearing the other end's probes, and took them for answers until that end gave up. A probe is no longer an answer, so the sender gives the link up within 1 s.
One more tick of credit would have done too, but widens [an attacker's allowance](../open/every-allowance.md) by a third.

**Test.** `OneCutOfOneWay.GivesNoVerdict`: five of ten moments for the cut gave a verdict, and now none does.

**Cost.** A busy link fails if one direction loses everything for about 0.75 s, where it took 0.9 s.

**Second reader.** A tester cut busy links of a real mesh one way, at three moments with the usual dead time and once each at 500 and 2000: no verdict. Wires that lost 10% and 40% in one direction cost no packet, and only those two links became `lossy`.
