# restart-forgets-the-gap: a restart ends the warning that counts are missing

**State:** fixed.

**How it showed.** A tester found it on real routers. The disk was nearly full for 10 s of 20. The answer warned of that until the next clean restart.

**Cause.** The gap was noted only in memory.

**Fix.** [A gap is any time that no record covers](../../decisions/counts-that-last.md), so it needs no write of its own.

**Test.** `test_a_gap_from_a_full_disk_is_still_told_after_a_restart`. The test on real routers fails with 0.2.0.

**Cost.** One record at each clean stop, and one for each ten idle minutes.
