# slow-verifier: `tally-verify` did not finish on a true conviction

**State:** fixed.

**How it showed.** With f = 16 and k = 3, a conviction by 17 accusations took 4^16 steps.

**Cause.** The checker's search had no pruning.

**Fix.** It prunes as the router does: by the number of accusations that share no suspect, and by suspects already tried.

**Test.** `tests/checker/test_hard_evidence.py`, the first case. It was seen to time out without the fix, and passes.

**Cost.** None.

**Second reader.** Compared the pruned search with brute force on 20,000 small random cases: no difference. Then drew random cases with f up to 16 and up to 200 accusations, and kept the 3,183 that a copy of the router's
bounded search accepts. The checker agreed on all, and took 0.1 s at most.
