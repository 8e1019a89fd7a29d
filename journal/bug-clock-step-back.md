# clock-step-back: after the clocks go back, nothing is sealed and probations stand still

**State:** open.
**Known issue:** After the mesh's time has stepped back, no epoch is sealed and no probation ends until those seconds have passed again.

**How it showed.** Four routers of five reboot ten minutes behind, and the fifth follows them. It seals nothing in the 270 s that remain, and an `unstable` link with a probation of 30 s stays so.

**Cause.** Epochs are seconds of the mesh's time, and none may be sealed twice. A slot's rest is counted in epochs too (`has_rested`), and the latest epoch wins a slot.

**Tried.** Not yet attempted. The rest cannot simply pass, since the older record would still win its slot. No lead is known short of numbering epochs apart from the time.

**Test.** `AMeshWhoseClocksWentBack.GoesOnSealing` and `.StillEndsAProbation` are expected to fail, and do on seeds 1 to 6. Its scenario is `tests/hostile/open/clock-step-back.yaml`.
