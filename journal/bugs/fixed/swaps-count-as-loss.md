# swaps-count-as-loss: a check wanted an exclusion for packets that were only swapped

**State:** fixed.

**How it showed.** The review at 3b1411c found that random runs 2003275 and 2010524 failed "lasting harm is excluded", though their attacker had destroyed no packet.

**Cause.** The check was wrong. An attacker with `also: shuffle` swaps packets while it waits to strike, and those counted towards the 2% that promise 2 has dropped or altered.

**Fix.** For such an attacker, the 30 s after which an exclusion is owed are counted only over seconds in which it destroyed a packet. Its victims must still leave it for the swaps alone, and nothing changes for any other attacker. This edits a check.

**Test.** `Checks.AShufflerIsOwedAnExclusionOnlyIfItAlsoDestroysButMustBeLeftEitherWay` fails without the change. It plants a shuffler that destroys from the start, one that begins later, and one that is not left, and each is caught. Run 2010524 now holds; 2003275 already did.

**Cost.** None.

**Second reader.** A tester read the change, and found it as strict for all that promise 2 covers. Every action for which an exclusion is owed counts as destroying, so only swaps are left out. The rule on a segment's share, and the rule that victims must leave, still see all the harm.
