# protection-wears-out: a rescued victim is crowded out by other victims

**State:** open.
**Known issue:** In a mesh that stays heavily overloaded, more and more customers become protected, and after about a minute a victim that was moved off its attacker can lose a fifth of its packets or more.

**How it showed.** The acceptance scenario `long-flows`, on its own seed, missed its limit on `settled_loss`: 4.5% against 1%. At `57ebd58` the victim began to lose in the same second, the 65th of 70, and passed with 0.8%.
Seeds 101 and 102 hold. Which fix tipped it was not found: the figure was 20 and 28% at two commits in between.

**Cause.** A claim lasts ten minutes, whether an attacker or a full link caused it. Without its hub the mesh loses half its packets, so claims only grow, to 4,600, until protected packets alone overfill the victim's way.

**Tried.** To claim every customer that loses half made it worse: the victim was out for 8 to 44 s. To let a claim for loss that a queue owns up to last only 20 s left 3,100 claims, and no loss in the last 15 s.
That was one run, and is not kept yet: a dropper that pleads overflow would get its victim back unprotected every 20 s. A claim that lasts twice as long each time it is needed again, or only while the link is far overloaded, might do both.

**Test.** `test_long_flows_holds_on_its_own_seed`, in `tests/acceptance/test_scenarios.py`, is expected to fail by that limit, and by no other check.
