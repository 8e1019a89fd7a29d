# lossy-after-pardon: a pardon set off verdicts on the repaired router

**State:** fixed.

**How it showed.** Found by a tester. A router dropped all of a stream, was convicted, and was pardoned 40 s later. At once six to eight segments through it were declared `unstable` or `lossy`, for up to 10 minutes.

**Cause.** The debits from the attack had condemned those segments. The verdicts waited for as long as the conviction covered them, and a pardon cleared neither them nor the accounts.

**Fix.** A pardon ends the probation of every link and segment that holds the router, and cancels their penalties, debits and open entries. So waiting verdicts are dropped, and declared ones lifted.

**Test.** `ARouterThatDroppedEverything.IsInNoVerdictOnceItIsPardoned`.

**Cost.** Another dropper in such a segment, or a bad wire at that router, has to earn its verdict again, once for each pardon. Only the operator can bring that about.

**Second reader.** A tester reran the first case on real routers, at three moments of an interval: no verdict followed the pardon. The test fails without the fix.
A verdict that was declared less than 30 s before the pardon is lifted only once its slot has rested.
