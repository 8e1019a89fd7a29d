# mixed-f: routers that differ in `f` lost accusations, and seal different sets

**State:** partly fixed.
**Known issue:** While routers differ in max_compromised, as during the rolling restart that changes it, they may hold and seal different sets.

**How it showed.** Suspected by reading, and then shown. A router with f = 2 refused the conviction of a neighbour with f = 1, and was sent none of its accusations, so it excluded nothing. And once restarted with the higher f, it sealed every epoch differently from the rest.

**Cause.** A finding that did not follow was refused whole. And what follows from a ledger depends on f, which each router takes from its own certificate.

**Fix.** A finding that does not follow leaves its accusations, each checked by itself. So the accused links are excluded everywhere.

**What is left.** One side still has the conviction where the other has its accusations, until all have the same f. Three ways were weighed, and none built. To judge a finding by the f of its own certificates would let two attackers use old ones
to convict a correct router. To seal nothing while a certificate with another f is known would let one attacker stop all sealing by keeping its old one. To refuse links between such routers would cut traffic.
The lead is a record by the operator that sets f from an epoch on, as a pardon does for a key.

**Test.** `AConviction.FromANeighbourWithALowerFLeavesItsAccusations` was seen to fail without the fix. `ARollingRestartThatRaisesF.SplitsNoEpoch` is expected to fail.

**Cost.** The signatures of such a finding are checked twice, and its sender is charged for both.

**Second reader.** After f was raised, every start raised the alarm for damaged records, over a finding that was sound and merely no longer followed. It is no longer counted:
`AConviction.ThatNoLongerFollowsAsFHasBeenRaised*` failed before. By reading, a forged finding gets no accusation in that would be refused by itself.
