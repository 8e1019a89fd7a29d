# drained-relay: one router made connected correct routers seal different sets

**State:** fixed.

**How it showed.** A rogue emptied one router's budget with versions that the others refused as outranked. That router then held a timely declaration behind ten which the far side had already. The near side sealed five epochs with it, and the far side without.

**Cause.** A router that held records back relied on those that it released being news beyond it, and so keeping others from sealing.

**Fix.** A router holds back only the records of a source that is convicted or [deferred](../open/late-author.md) in every open epoch, so that no seal depends on them. When a budget runs out it complains, dated back.
If too few others do within 1/f s, it passes on all that it holds. Those beyond then have the records, or run out of budget and complain too.
Of what is held back, the latest goes first. With the earliest first, an author's present verdicts were 25 s late behind its made-up past, and `AFlooderThatHandsOnAnAccomplicesPast` failed.

**Test.** `ARogueThatDrainsOneRelaysBudget.SplitsNoEpoch`, the first case. `model/deferral.pml` fails with `HOLD_FREELY`.

**Cost.** A flood gets past the budget until it has met f + 1 routers whose turn it is to complain. The waits on its way can take up to 1 s of the 3 s in which a record must cross the mesh. The budget is 40 records in 30 s with 48 in hand, where it was 32 with 64.

**Second reader.** A tester ran 30 simulations of small meshes with two of `flood`, `late`, `visit`, `equivocate`, `block` and `replay` amid repeated partitions, and three of them on real processes. No epoch was split.
The test bed's attacker cannot drain just one relay, so that case has run only in the simulator.
