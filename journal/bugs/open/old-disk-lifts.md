# old-disk-lifts: a router that is restored from a backup lifts its own newer verdict at every router

**State:** partly fixed; the rest is impossible.
**Limit:** A `lossy` or `unstable` verdict is lost if its author loses it with its disk, and then starts four more times without having heard of it, each time with another old or empty disk or with a verdict for every slot. The next offence gives it again.

**How it showed.** A tester backed up z while its first slot held a passing `unstable`. Later z put `lossy:q3:z` into that slot. z and a neighbour were restored, and for 4 s reached only each other.
When the cut healed, every router readmitted `lossy:q3:z`, 5.5 s after it was given.

**Cause.** A version of a slot that was signed now outranked all earlier ones, seen or not. z ended the backup's stale probation as soon as it could forward. A new verdict from an empty disk overwrote the first slot likewise.

**Two fixes that only narrowed it.** First, a router that was `catching_up` lifted nothing, and declared only in empty slots, from the last one down. A tester then had z take the history of a neighbour that had run on behind a cut, and the verdict was lifted as before.
Second, the same caution held after every start until the router had been joined to most of the mesh for Δ, or for 10 minutes. That left every verdict that only a minority held, and any longer cut.

**Fix.** [Branches](../../decisions/branches.md): a version replaces only what its author has seen. Of the earlier fixes one rule is left: a router that is `catching_up` lifts no verdict of an earlier branch.

**Test.** `ALostDiskThatMeetsMostOfTheMesh.*` was the expected failure. See also `tests/core/old_disk_test.cc`, `tests/core/branches_test.cc` and `model/branches.pml`.

**What is left.** An author that has forgotten a slot must give no verdict, or add to what others store. With bounded storage something must then go, and here it is the lowest of five branches.
The four starts usually follow the loss of the disk, all behind one cut. They may also come before the verdict: it is then signed by an empty disk behind a cut, and that disk is lost too before the cut heals.
`AnAuthor.LosesNoVerdictInFourStartsThatHaveForgottenIt` is expected to fail.

**Second fix.** An author begins a fourth branch in a slot only if no other slot is ready. So after one loss of its disk it can reboot behind a cut, and give a verdict each time, some 96 times before a forgotten one can fall. That test now holds, and `...AndUseEverySlot` is expected to fail.
Its cost: a router that reboots often reaches its bound of 128 lifted records sooner.

**Weighed.** To give no verdict until the author has caught up. That does not end the bug, as a router catches up from any neighbour with a history, also behind a cut: the test's author has caught up.
To wait for most of the mesh would end it, but for a verdict that only a minority holds. Then no dropper is excluded in a small partition, or in a mesh that waits for its operator, however long that lasts. A verdict that comes again at the next offence is the smaller loss.

**A second reader** saw the tests of the last fix fail without it. The edited tests fill every slot, and so reach the same evictions as before.

**The argument, checked.** It stands, but had a gap. "Something must go" does not say why it is the one standing verdict, when in the test all that outranks it is lifted. Could a lifting go in its place?
A lifting must be remembered, or a liar replays its verdict for ever. With bounded storage, routers must then refuse some versions by rank alone, and an author that has forgotten does not know which branch holds the standing verdict. If new branches ranked lowest, a new verdict would fall instead.
A router that already holds the old verdict could keep it. But one that gets it later cannot tell it from a replay, so the two would differ for good, against promise 4. Nor can the author tell, if it is handed back.
To widen what is evicted to the author's link would call a sound link `lossy` for a crash. More branches only raise the four.
The expected failure now also asserts that nothing takes the verdict's place, and that it stands when it is given again.
