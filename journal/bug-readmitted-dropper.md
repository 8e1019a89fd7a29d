# readmitted-dropper: a dropper gets its victim back when its probation ends

**State:** open.
**Known issue:** What is `lossy` is readmitted after its probation even if it still drops, and harms its victim again until it is found again.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** A dropper shows nothing while it has no victim, so its probation passes clean.

**Tried.** Not yet attempted. A lead: send copies of the victim's packets through it, and readmit it only if they arrive. One that behaves until it is readmitted would still pass.

**Test.** `ADropperThatBlamesItsWire.GetsNoVictimBackAfterItsProbation` is expected to fail. On seeds 1 to 6, the victim is harmed again about 637 s after the first time. Its scenario is `tests/hostile/open/readmitted-dropper.yaml`.
