# empty-disk-seals-twice: an epoch is sealed twice, differently

**State:** partly fixed; the rest is impossible.
**Limit:** If every router loses its disk or is restored from an older copy, all clocks go back too, and the operator then runs `tally resume`, old epochs are sealed again, perhaps with another set. `tally resume --dry-run` shows the time by which they would be.

**What is left.** Nothing is sealed after such a loss until [the operator's word](../../decisions/the-operators-word.md), whatever `require_ntp` and the time servers say. After it, the routers have the inputs of a first boot, at which they must seal.
`SealsNoEpochAgainThoughItDoesWithoutNtp` holds, and `SealsNoEpochAgainThoughTheOperatorResumesItByThatTime` is expected to fail.

**Second design.** Most of a mesh no longer begins a history, and all of it does so only at a host whose clock is synchronised. If the operator waives or overrides that, no trace is left of the earlier seals. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** Four routers reboot 700 s behind, one with an empty disk. It seals 100 epochs a second time, and 30 of them with a newer verdict. The run's own check missed it, as it kept only each router's last seal of an epoch.

**Cause.** A router believed its neighbours about 600 spent epochs at most, since a liar could otherwise stop its sealing for ever. The liar and the only survivor sent the same message.

**Fix.** The survivor has proof. Every 20 s each router signs the ranges of epochs that it has spent itself, and keeps on disk enough such attestations to show `f` + 1 signers for each epoch. What they prove is believed without limit,
and a neighbour's bare word only for the 30 epochs that may be newer. See [Epochs](../../../docs/reference/protocol.md#spent-epochs). The run's check now fails if one router seals an epoch twice differently, whatever the faults.

The first design signed only a time. That was dropped unbuilt: one correct router that had ever been lured to 2096 would have given `f` liars a proof for all time to come. A range holds only what its signer lived through.

**What was left then.** Routers that reach no disk that was kept now seal only [within a week of the operator's word](empty-pair-votes.md) that the mesh is new. If their clocks go back into that week, their disks, certificates and clocks are just those of their first boot, at which they had to seal.
Nor does any rule help a mesh with at most `f` routers that sign. `AMeshThatGoesBackAndKeepsNoDisk` is expected to fail. The pinned scenario `stored-beyond-the-horizon` tears every disk, and meets this by chance. It still seals epochs twice, but now with the same sets, as [a probation that begins again](../fixed/restart-changes-probation.md) keeps its verdict in force. So it holds, and that is no fix.

**Test.** `AMeshThatGoesBackTwelveMinutesAndKeepsOneDisk.SealsNoEpochAgain`, and `ARouterWithAnEmptyDiskInAMeshWhoseClocksWentBack.SealsNoEpochASecondTime`, which was the expected failure. `tests/core/spent_proof_test.cc` has the rules.
`Checks.ARouterThatSealsAnEpochTwiceDifferentlyIsNoticed` is the planted case for the check. The Spin models have no clock that goes back, and are unchanged.

**Cost.** In each 20 s a router makes one signature, checks at most 4`f` + 2, sends at most 2`f` + 1 messages of about 230 bytes on each link, and writes to its disk once or twice. None of that grows with the mesh. Two new control messages, and the entry `attested` on the disk.

**Second reader.** Read it, and ran its tests.
A tester rebooted twelve processes 75 s behind, after a conviction, with ten disks empty. No epoch was sealed twice or disputed, and sealing went on when those seconds had passed.

A tester found that the expected failure of `stored-beyond-the-horizon` was not as strict: it excuses all of "epochs agree", the very check that the scenario was kept for. All its violations are of a router that seals twice. `AVerdictStoredBeyondTheHorizonSplitsNoEpochBetweenRouters` now forbids any other.

A tester checked that `stored-beyond-the-horizon` still guards what it was kept for: with records that are too far ahead never offered again, two routers seal differently and it fails. Without its mark it is stricter than before.

**In random runs.** Seed 92000075 seals six epochs while the clocks are 30 s ahead, puts them right, and then restores all five disks from second 0. Those epochs are sealed again, without two `unstable` verdicts, on 6 seeds of 6; with one disk kept, on none.
By reading, the week is no bound there: a restored disk has had a history, and so needs no word of the operator. No input tells it from a disk that was kept.

**The argument, checked.** It stands. A first boot must seal once the operator says so, and this is a first boot in every input. A counter in hardware, or a note in the operator's folder, is one more disk that can be lost or restored.
To name each history by a random number would only rename the second seal of the same second.
`SealsNoEpochAgainThoughItDoesWithoutNtp` asserts that no epoch is sealed again without the word.
