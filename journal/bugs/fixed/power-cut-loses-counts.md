# power-cut-loses-counts: a loss of power costs an ingress its customers' counts, with no warning

**State:** fixed.

**How it showed.** A tester found it on real routers. acme sent 7,500 packets, and its ingress lost power 5 s later. The answer was that no packet had been counted.

**Cause.** The files were never synced, and an empty one passed for whole.

**Fix.** Each write is synced, and so is the folder for a new file. A run that did not stop cleanly leaves [a gap](../../decisions/counts-that-last.md).

**Test.** `test_counts_outlast_a_loss_of_power` in tests/e2e/test_customer_counts.py, on ext4. The test on real routers fails with 0.2.0.

**Cost.** One sync for each write, so at most one in 2 s, on the counts' own thread.
