# rotation-loses-events: the weekly rotation could lose lines of the events file

**State:** fixed.

**How it showed.** Found by a tester, with the packaged logrotate file and an events file of 62 MB on a busy disk. 1 or 2 seals in 12 rotations were in neither file.

**Cause.** `copytruncate` loses what is written between the end of the copy and the truncation. It was chosen because the signal that reopened the file also applies a configuration that someone may still be editing.

**Fix.** logrotate renames the file, and sends no signal. Before each write, `tallyd` checks that the name still leads to the file that it holds, and else makes a new one. If it cannot, it raises an alarm and goes on in the old one.
A reload has nothing left to do with the file.

**Test.** `EventLog.GoesOnInTheRenamedFileUntilItCanMakeANewOne`, and `test_the_packaged_rotation_keeps_the_old_events_file_whole_and_a_new_one_follows` in [test_operations.py](../../../tests/e2e/test_operations.py).

**Cost.** Two more system calls for each write, on the writer's thread.
