# blocked-log: a log that nobody read held up the evidence, the events and a stop

**State:** fixed.

**How it showed.** While standard error was a full pipe, no event or evidence file was written, and SIGTERM did not end the process.

**Cause.** One thread wrote all three, and a stop waited for it.

**Fix.** The log has a thread of its own, for which nobody waits. It keeps up to a megabyte of lines, and drops what comes beyond that. A
stop, or a fatal error, gives the reader one second.

**Test.** `tests/e2e/test_blocked.py -k nobody_reads`. It fails without the fix, and the case that first showed the bug passes. The test now
fills the pipe and polls, where it slept.

**Cost.** One more thread. A reader that is a megabyte behind loses lines; the events file has them.

**Second reader.** Broke the first mend, which polled for room before each line: with one page free and a longer line, the write blocked as
before (the case `nearly_full`).

**Second reader, of this fix.** Ran `test_daemon` and 36 end-to-end cases of logs, disks, reloads and routes under ThreadSanitizer, and
under AddressSanitizer with UBSan. None found anything. A line that is still waiting when the process is killed is lost.
