# liar-blocks-export: one liar keeps the true evidence in

**State:** fixed.

**How it showed.** A second reader had one router of seven, and of 72, claim that a healthy `b` was convicted. `tally evidence export` at a NOC then ended with status 3, before it came to the true convict `x`.

**Cause.** The command ended at the first verdict for which no router had evidence.

**Fix.** It warns, and goes on. It fails only if it has written nothing, or lacks the evidence for a verdict that is proven.

**Test.** `test_every_answer_is_true_or_says_that_it_may_not_be`, in `tests/e2e/test_every_answer.py`, in the state `lying`.

**Cost.** None.
