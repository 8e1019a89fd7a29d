# slow-disk-holds-a-verdict: a router on a slow disk holds a verdict for longer than Δ

**State:** fixed.

**How it showed.** In [a trial with syncs of 1.8 s](../open/slow-commit-drops-links.md), 5 of 18 runs held a verdict for 3.1 to 3.6 s. [The routers behind then count as partitioned](slower-than-delta.md). We did not check whether they sealed different sets.

**Cause.** `Store::is_overdue` begins its count again at any commit, even one that does not hold the record.

**Fix.** A record's whole wait is counted. None of 18 runs was then late.

**Test.** `ARecordIsOverdueAlsoIfItHasWaitedThroughAnEarlierCommit`. No new tester has tried this fix.

**Cost.** [Links went down](../open/slow-commit-drops-links.md) in 4 of those runs, against 1.
