# false-cut-off-warning: a router that is just back can be called cut off, beside a right answer

**State:** not reached.
**Known issue:** A command that asks a router just after its return can warn that it is cut off from most of the mesh, though the answer is right and its status is 0.

**How it showed.** [A tester's runs](../../runs/runs-seals-and-answers.md) had that in 69 of 936 answers.

**Cause.** `Coverage` goes by the status that it read first, before the router's map had come back. The signatures came later.

**To try.** Leave the warning out for a router through which a quorum has signed.

**Test.** `test_a_router_that_is_back_in_time_for_the_signatures_is_not_called_cut_off` is expected to fail. It plays the router's earlier status back until the signatures are asked for.
