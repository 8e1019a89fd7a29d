# verdict-missing-from-seals: after the clocks went back, seals lacked a verdict that was in force

**State:** tried and failed.
**Known issue:** If the clocks go back past a verdict without blame, up to 24 seals before its date lack it, though routers obey it.

**How it showed.** Found by a tester. The clocks went back by 50 s. 10 of 33 seals were of the empty set, while `unstable:b:c` was in force.

**Cause.** A verdict without blame that is dated far ahead counts at once, but not for the last 24 epochs before its date, where it looks like a new one.

**Attempt.** [A patch](verdict-missing-from-seals.patch) has a router skip those epochs if one of them is spent, which shows that the mesh has been there. To skip for any date would let one liar stop all seals.
The tester's case then held: none of 23 seals lacked the verdict. But with the spent epochs, routers sealed nothing for over 20 s, and `fuzz-10`, `fuzz-41`, `fuzz-50` and `seed-5002561` failed on that. So it was taken out.

**Not tried.** To seal those epochs with the verdict. All routers would then have to agree on which epochs are spent.

**Test.** `AnothersVerdictWithoutBlame.IsInEverySealWhile…` is expected to fail, and passes with the patch. `StopsNoSealByADateThatTheMeshHasNeverSeen` guards the other side.
