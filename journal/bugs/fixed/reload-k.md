# reload-k: a reload accepted a new `k`, which had no effect

**State:** fixed.

**How it showed.** `k` went from 1 to 2 by a reload. No segment of four routers was counted, and after one router's restart a healthy
segment became `lossy`.

**Cause.** The longest segment is fixed at the start, and a reload did not compare `k`.

**Fix.** The reload is refused, and says that it needs a restart.

**Test.** `tests/e2e/test_reloads.py -k new_k`. It fails without the fix, and the case that first showed the bug passes. That case slept for
50 s, and ended at once on a refusal. The test now demands the refusal, and that a restart puts the new `k` in force.

**Cost.** A new `k` needs a restart of each router.

**Second reader.** Compared every field of the certificate and the configuration with what a reload refuses or applies, and found no other
that is accepted without effect.
Another checked the new test: it fails without the fix, and what the old one slept for could only follow a reload that was accepted.
