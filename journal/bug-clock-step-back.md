# clock-step-back: after the clocks go back, nothing is sealed and probations stand still

**State:** partly fixed.
**Known issue:** If most routers lose their disks and come back with clocks that are behind, the mesh follows them, and seals no epoch until those seconds have passed again.

**How it showed.** Four routers of five reboot ten minutes behind, and the fifth follows them. It seals nothing in the 270 s that remain, and an `unstable` link with a probation of 30 s stays so.

**Cause.** Epochs are seconds of the mesh's time, and none may be sealed twice. A slot's rest is counted in epochs too (`has_rested`), and the latest epoch wins a slot.

**Fix.** A router whose wall clock is not synchronised, and is over a minute behind what its disk shows as spent, begins that much later, in whole minutes. So the mesh does not go back.
Where it does, an author signs anew each slot that is dated too far ahead, with the next `era`, which ranks before the epoch. So probations end.

**What is left.** Routers with empty disks do not know better, and can outvote the rest. Nor is a step of under a minute passed over, or one to a synchronised clock. Those epochs are skipped, since none may be sealed twice.

**Test.** In `tests/hostile/step_back_test.cc`: `AMeshWhoseClocksWentBack.GoesOnSealing` and `.StillEndsAProbation` were the expected failures, and `AMeshWhoseClocksWentBackToBeforeItsFirstEpoch` needs the era.
`AMeshThatGoesBackWithMostOfItsDisksEmpty.GoesOnSealing` is expected to fail.

**Cost.** Declarations have one more field. A router whose disk is ahead and whose clock is right but not synchronised starts ahead, and must step back to its neighbours.

**Second reader.** Read it, and ran its tests.
A tester rebooted twelve processes 75 s behind, two with empty disks. Ten began a minute later, the two stepped to them, and sealing went on within 25 s, with no epoch sealed twice.
