# readmitted-dropper: a dropper got its victim back when its probation ended

**State:** partly fixed; the rest is impossible.
**Known issue:** A dropper that forwards everything for as long as it is `lossy` is readmitted after its probation; it gets its old victims back a day later, or sooner if their detour fails or is short of room, and can harm them until it is found again.

**How it showed.** docs/limits.md admitted it. On seeds 1 to 6, the victim was harmed again about 637 s after the first time.

**Cause.** A dropper shows nothing while it has no victim, so its probation passed clean.

**Fix.** Every 4 minutes the ingress sends one round of copies of its last victims' packets along the `lossy` route. Their loss begins the probation again.
Verdicts are public, so a dropper can behave until it is readmitted. Its victims therefore [shun](congestion-excuse.md) a suspect that was `lossy`, or inside such a segment, for a day more.

**What is left.** Such a dropper looks exactly like a router that has been repaired, which must get its traffic back some time. Whatever that time is, it can wait as long. Each new verdict doubles the probation.
An ingress that restarts forgets its victims.

**Test.** `ADropperThatBlamesItsWire.GetsNoVictimBackAfterItsProbation`, which was expected to fail, with its scenario unchanged but for the name (`tests/sim/regressions/dropper-on-probation.yaml`).
`ADropperThatBehavesWhileItIsExcluded.GetsNoVictimBackAfterItsProbation` was expected to fail too. The last line of `ASuspectThatWasInsideALossySegment` still is.

**Cost.** Those copies, on a route that is otherwise avoided. Traffic that a faulty but honest router harmed keeps its detour for a day, while that has room.

**Second reader.** A tester simulated the first case: harm for 637 s before the fix, and 0.1 s with it. A dropper that stopped was readmitted after one probation. It was not run on real processes.
Another simulated the day's shunning with a crash of the ingress, or of the detour, just after the probation. The victim kept away in three cases of four.
Where it filled 40% of the detour, the detour's crash sent it back, and it stayed until it was harmed again: a flow so large [finds no room](congestion-excuse.md).
