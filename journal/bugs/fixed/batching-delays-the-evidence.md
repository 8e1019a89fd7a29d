# batching-delays-the-evidence: with `batch_ms`, a conviction's evidence file came 2 s late

**State:** fixed.

**How it showed.** A second reader saw that the manual promised the file at once, and a guide did not.

**Cause.** [The wait](../../decisions/the-dip.md) was made for a lab whose 640 routers share one disk, and `batch_ms` was taken as the sign of that.

**Fix.** Only the lab's routers wait.

**Test.** `test_evidence_files.py`.

**Cost.** None in the lab. A real router with `batch_ms` syncs that file as early as any other does.
