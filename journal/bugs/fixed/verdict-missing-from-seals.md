# verdict-missing-from-seals: after the clocks went back, seals lacked a verdict that was in force

**State:** fixed.

**How it showed.** Found by a tester. The clocks went back by 50 s. 10 of 33 seals were of the empty set, while `unstable:b:c` was in force.

**Cause.** A verdict without blame that is dated far ahead counts at once, but not for the last epochs before its date, where it looks like a new one.

**Fix.** A router skips those epochs if one of them is spent, or if it saw the verdict come at its date, which it stores with the verdict. Either shows that the mesh has been there. To skip for any date would let one liar stop all seals.
A first attempt at that left routers without a seal for over 20 s, as there were 24 such epochs. A new verdict needs only 11, and now has those.

A router that was away has neither sign. So a verdict that has counted at once is *late* for the epochs in which it then waits. They are skipped, and its author is complained of and deferred like any other that is late, so a liar's dates gain it nothing new.
This was first put aside because it cost seals, and because a `partial-` seal then leaves the verdict out. But a skipped epoch says nothing, and that seal says what it lacks.
The trial looked through all records each second. The ledger now notes such verdicts when it recomputes the set, which it does at each of those dates anyway.

**Test.** `AnothersVerdictWithoutBlame.IsInEverySeal…`, and `…IsInEveryWholeSealThoughNoneWasMadeAroundItsDateAndTheRouterWasAway`, which was the expected failure.
`StopsNoSealButThoseJustBeforeItsDateAndNoneOnceItsAuthorIsDeferred` guards the other side. It replaces a test which gave the router the same inputs, and demanded every seal.

**Cost.** After the clocks have gone back, up to 28 epochs go unsealed for each such verdict: there are more since [a seal waits 20 s](../../decisions/seal-wait.md). A correct author may be deferred for it.
A router that first gets the verdict, or reboots, in the last 7 s before its date takes it for a new one, which counts from that date.
