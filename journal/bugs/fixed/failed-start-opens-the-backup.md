# failed-start-opens-the-backup: a start that failed opened the backup routes of a stopped edge

**State:** fixed.

**How it showed.** Found by a tester, on a read-only disk. After 2, 10 and 25 failed starts, an edge that had been safely stopped sent by its backup route, in the clear.

**Cause.** That of [stop-during-a-reading-opens-the-backup](stop-during-a-reading-opens-the-backup.md): the failure cut the first reading short.

**Fix.** The same. A discard route of metric 2048 goes only once a finished reading has shown its prefix.

**Test.** `test_a_start_that_fails_during_its_reading_leaves_a_backup_closed` in [test_failing_closed.py](../../../tests/e2e/test_failing_closed.py), which fails with 0.4.0. The tester's own script was not at hand.

**Cost.** None.

**Tried by a tester.** The change was read, and its test passed again. There was no script, and nothing else was tried.
