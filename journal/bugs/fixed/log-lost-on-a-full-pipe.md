# log-lost-on-a-full-pipe: the log loses lines on a pipe that does not block

**State:** fixed.

**How it showed.** A tester's reader fell 139 KB behind, and got only 64 KB.

**Cause.** `EAGAIN` was taken for a lasting error, and the lines were dropped.

**Fix.** The log's thread waits until the pipe has room.

**Test.** `test_a_log_on_a_pipe_that_does_not_block_loses_no_line`. It fails with the earlier programs.

**Cost.** None.
