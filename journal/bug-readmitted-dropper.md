# readmitted-dropper: a dropper got its victim back when its probation ended

**State:** partly fixed.
**Known issue:** A dropper that forwards everything for as long as it is `lossy` is readmitted after its probation, and can harm its victim again until it is found again.

**How it showed.** docs/limits.md admitted it. On seeds 1 to 6, the victim was harmed again about 637 s after the first time.

**Cause.** A dropper shows nothing while it has no victim, so its probation passed clean.

**Fix.** Every 4 minutes the ingress sends one round of copies of its last victims' packets along the `lossy` route. Their loss begins the probation again.

**What is left.** Verdicts are public, so a dropper can behave until it is readmitted. It then looks exactly like a wire that has been repaired, which must come back. Each new verdict doubles the probation.
An ingress that restarts forgets its victims.

**Test.** `ADropperThatBlamesItsWire.GetsNoVictimBackAfterItsProbation`, which was expected to fail, with its scenario unchanged but for the name (`tests/sim/regressions/dropper-on-probation.yaml`).
`ADropperThatBehavesWhileItIsExcluded.GetsNoVictimBackAfterItsProbation` is expected to fail.

**Cost.** Those copies, on a route that is otherwise avoided.

**Second reader.** A tester simulated the first case: harm for 637 s before the fix, and 0.1 s with it. A dropper that stopped was readmitted after one probation. It was not run on real processes.
