# pardon-spends-outages: a reboot after two pardons made a sound segment `unstable` at once

**State:** fixed.

**How it showed.** A tester replaced the keys of b and d, at 7 and 75 s, and rebooted b at 18 and 90 s. The last gave `unstable:a:b:d`.

**Cause.** A pardon closes its router's links, which is an outage. It cleared the segments' penalties and debits, but left their budget of outages spent.

**Fix.** A pardon fills that budget again, in every segment that holds the router.

**Test.** `AnAccount.HasItsWholeOutageBudgetOfOutagesAgainAfterAPardon`.

**Cost.** None. Only the operator can sign a pardon.

**A second reader** saw the tests of the last fix fail without it.
