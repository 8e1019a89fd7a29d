# spent-liar: one message stopped the sealing for ten minutes after each boot

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A compromised neighbour can keep a router from sealing for up to 30 s after each boot or step of its clock.

**How it showed.** In a young mesh a liar told one neighbour that all epochs were spent. A correct router then sealed nothing to the end of the run. Each further return added ten minutes.

**Cause.** A `Spent` message is a bare word, and the liar sends the same one as the only survivor of a step back. What was learnt was saved, and moved the next window.

**Fix.** More than 30 epochs take [proof](empty-disk-seals-twice.md). What a router takes from others, with proof or without, is kept apart from its own epochs and never attested, so nothing adds up. A proof falls with the pardon of a signer.
A liar can still cost a router the 30 epochs after a boot or a step, since a survivor has no proof of its last seconds.

**Why the rest stays.** Take a mesh that goes back before its last seconds are attested, and keeps one disk. A neighbour with an empty disk must skip those seconds on the survivor's word, or it seals them a second time, which breaks promise 4.
A liar sends the same bytes to a router with the same disk and clock. So that router skips them too.
That is no proof for all that remains, as a second reader found. It covers a router without its disk, but not each boot or step, and not the length of 30 s. It also assumes that a second is sealed before it is attested.
[A patch](spent-liar.patch) takes the word only where the router's own disk or a proof shows a step back. The liar then stops nothing, and `AMeshThatGoesBackBeforeItsFirstProofAndKeepsOneDisk` seals 10 epochs twice.

**Test.** `ALiarThatCallsAllEpochsSpent.StopsNoSealingForLong` and `Ledger.BelievesThatEpochsAreSpentOnlyForHalfAMinuteAfterTheLastOfSeveralReturns` were the expected failures. `ALiarThatReplaysTrueAttestations.StopsNoSealing` attacks the proof.
The first now also compares with a run without the lie, and that check is expected to fail.

**Cost.** As for the proof. By reading: if `f` liars lure a correct router up to ten minutes ahead, and it seals there, it attests the seconds between, and the mesh skips them.

**Second reader.** Read it, and ran its tests.
A tester read it for ways to widen the window, and found none; no liar was run as a process. The test of several returns would have passed even if windows of 30 epochs added up, so it now demands the exact first epoch.
