# slow-clear: an order to clear waited for a verdict that was old enough

**State:** fixed.

**How it showed.** Row 87 of `testbed/promises/promise-check planned`, in three runs of three. A link's verdict was 51 s old, and was lifted 10 s after the order.

**Cause.** A slot rests for 30 s between versions. Two more failures had made the probation longer, so the authors had signed a new version, and its lifting had to wait.

**Fix.** After an order, a lifting need not wait. A free slot rests in its place, so the author still signs at most 32 versions in 30 s, which is what its neighbours relay. They object only to a slot's third version within 30 s, so no rule between routers changes.

**Weighed.** To raise what neighbours relay would give a liar as much more. To stop obeying a verdict on the order alone would make routes and seals differ. To let every lifting borrow would use up the second version that is allowed for a lost disk.

**Test.** `AnOrderToClear.IsAsQuickWhenFurtherFailuresHaveLengthenedTheProbation` was expected to fail, and `.LiftsAVerdictThatIsSecondsOldAndNoNeighborObjects` is new. Row 87 held in one run of `planned`.

**Cost.** An author with no free, rested slot waits as before. One that loses its disk just after such a lifting, and signs that slot again before it has caught up, could show three versions and get its links called `lossy`.

**A second reader** tried the other order, on two ledgers: the disk is lost first, the author signs the slot a second time before it has caught up, and then comes the order. The lifting was a third version, for which neighbours call the author's links `lossy`.
Now a lifting waits as before if another version lies within a rest of the verdict's: `ARestoredRouter.LetsItsSlotRestEvenOnTheOperatorsOrder` fails without that.
The order in the paragraph above did no harm in the simulator, with empty or old disks at both authors and a new verdict within the rest: `.GetsNoLinkCalledLossyIfTheAuthorsThenLoseTheirDisksAndJudgeAgain`. A neighbour judges nothing in a session's first seconds, so the author would have to stay behind for longer than that.
`tally clear` still said that each verdict must be 30 s old, and no longer does. The edited test only lost its `known_bug`, and so is stricter.
