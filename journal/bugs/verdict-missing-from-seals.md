# verdict-missing-from-seals: after the clocks went back, seals lacked a verdict that was in force

**State:** partly fixed; the rest was not reached.
**Known issue:** If the clocks go back past a verdict without blame, and nothing was sealed in the 24 s before its date, then up to 24 seals lack it, though routers obey it.

**How it showed.** Found by a tester. The clocks went back by 50 s. 10 of 33 seals were of the empty set, while `unstable:b:c` was in force.

**Cause.** A verdict without blame that is dated far ahead counts at once, but not for the last 24 epochs before its date, where it looks like a new one.

**Fix.** A router skips those epochs, if one of them is spent: that shows that the mesh has been there.

**What is left.** If none is spent, the router sees just what it would of an author that dates its verdicts ahead. To skip for those would let one liar stop all seals: `StopsNoSealByADateThatTheMeshHasNeverSeen` has the same records, and the opposite demand.

**Test.** `AnothersVerdictWithoutBlame.IsInEverySealWhile…`. It fails on the code of a01601c2. `…AlthoughNobodySealedBeforeTheClocksWentBack` is expected to fail.

**Cost.** Up to 24 epochs more are skipped on either side of those that are spent.
