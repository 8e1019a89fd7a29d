# clock-step-back: after the clocks go back, nothing is sealed and probations stand still

**State:** fixed.

**How it showed.** Four routers of five reboot ten minutes behind, and the fifth follows them. It seals nothing in the 270 s that remain, and an `unstable` link with a probation of 30 s stays so.

**Cause.** Epochs are seconds of the mesh's time, and none may be sealed twice. A slot's rest is counted in epochs too (`has_rested`), and the latest epoch wins a slot.

**Fix.** A router whose wall clock is not synchronised, and is over a minute behind what its disk shows as spent, begins that much later, in whole minutes. So the mesh does not go back.
Where it does, an author signs anew each slot that is dated too far ahead, with the next `era`, which ranks before the epoch. So probations end.

Routers with empty disks did not know better, and could outvote the rest. Now a router whose time the [proof](../open/empty-disk-seals-twice.md) shows to be over a minute behind steps forward too, 3 s later and once in a boot.

A step of under a minute is not passed over, nor one to a synchronised clock. Those epochs are skipped, since none may be sealed twice.

**Test.** In `tests/hostile/step_back_test.cc`: `AMeshWhoseClocksWentBack.GoesOnSealing` and `.StillEndsAProbation` were the expected failures, and `AMeshWhoseClocksWentBackToBeforeItsFirstEpoch` needs the era.
`AMeshThatGoesBackWithMostOfItsDisksEmpty.GoesOnSealing` was one too.

**Cost.** Declarations have one more field. A router whose disk is ahead and whose clock is right but not synchronised starts ahead, and must step back to its neighbours. The step that a proof calls for takes a router's links down for a moment, and twice if its neighbours are synchronised and stay behind.

**Second reader.** Read it, and ran its tests.
A tester rebooted twelve processes 75 s behind, two with empty disks. Ten began a minute later, the two stepped to them, and sealing went on within 25 s, with no epoch sealed twice.
Another rebooted nine of twelve with empty disks and clocks 130 s behind, with and without the other three: sealing went on within 14 s, and no epoch was sealed twice. A mesh whose clocks had been ahead, and were then set right but not synchronised, stepped two minutes ahead when it reached those seconds, and lost about 0.3 s of all traffic with no fault at that moment.
