# slow-disk-holds-a-verdict: a router on a slow disk holds a verdict for longer than Δ

**State:** not reached.
**Known issue:** If each sync takes about 1.5 to 2 s, a router can hold a verdict back for nearly 4 s with its links up and no alarm, so the routers behind it may seal without it.

**How it showed.** In [a trial with syncs of 1.8 s](slow-commit-drops-links.md), 5 of 18 runs held a verdict for 3.1 to 3.6 s. [The routers behind then count as partitioned](slower-than-delta.md). We did not check whether they sealed different sets.

**Cause.** `Store::is_overdue` begins its count again at any commit, even one that does not hold the record.

**What is left.** [A patch](slow-disk-holds-a-verdict.patch) counts a record's whole wait. None of 18 runs was then late, but links went down in 4, against 1. It has had no other test.

**Test.** `ARecordIsOverdueAlsoIfItHasWaitedThroughAnEarlierCommit` is expected to fail.
