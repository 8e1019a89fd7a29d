# verdict-missing-from-seals: after the clocks went back, seals lacked a verdict that was in force

**State:** partly fixed; the rest was tried and failed.
**Known issue:** After the clocks have gone back, up to 11 seals lack a `lossy` or `unstable` verdict that is in force, if none of the epochs just before its date had been sealed, and the router was away when it came.

**How it showed.** Found by a tester. The clocks went back by 50 s. 10 of 33 seals were of the empty set, while `unstable:b:c` was in force.

**Cause.** A verdict without blame that is dated far ahead counts at once, but not for the last epochs before its date, where it looks like a new one.

**Fix.** A router skips those epochs if one of them is spent, or if it saw the verdict come at its date, which it stores with the verdict. Either shows that the mesh has been there. To skip for any date would let one liar stop all seals.
A first attempt at that left routers without a seal for over 20 s, as there were 24 such epochs. A new verdict needs only 11, and now has those.

**Test.** `AnothersVerdictWithoutBlame.IsInEverySealWhile…`. `StopsNoSealByADateThatTheMeshHasNeverSeen` guards the other side. `IsInEverySealThoughNoneWasMadeAroundItsDate` failed before the second of those. `…AndTheRouterHasRebooted` failed until that was stored. `…AndTheRouterWasAway` shows what is left, and is expected to fail.

**Tried.** [A patch](verdict-missing-from-seals.patch) calls a verdict late in those epochs if it had counted at once, so that a liar is deferred like any late author.
The seal of the empty set went. But `StopsNoSealByADate…`, which gives the router the same inputs, lost 11 of its 60 seals. And the router complained of the correct author, so a `partial-` seal left the verdict out all the same.

**Second reader.** The check of `IsInEverySealThoughNoneWasMadeAroundItsDate` is unchanged and must now hold. The expected failure has both of its old checks.

**Cost.** After the clocks have gone back, up to 11 epochs go unsealed for each such verdict.
