# stop-during-a-reading-opens-the-backup: a stop could leave a backup route open for good

**State:** fixed.

**How it showed.** Found by a tester. Beside 150,000 routes, a port went down and `tallyd` was stopped within 0.1 s. In 14 of 18 stops the discard route of metric 2048 was gone, and 10 of 10 packets took the backup.

**Cause.** The stop cut the reading short, and every last resort that it had yet to list counted as gone.

**Fix.** That of [ipv6-churn-loses-a-last-resort](ipv6-churn-loses-a-last-resort.md). A reading that is stopped, or that fails, sweeps nothing.

**Test.** `test_a_reading_that_misses_backups_does_not_open_them[stopped]` in [test_failing_closed.py](../../../tests/e2e/test_failing_closed.py), which fails with 0.4.0. The tester's case: 0 of 6 stops.

**Cost.** None.

**Tried by a tester.** The script held in 6 of 6 stops.
