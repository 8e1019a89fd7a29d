# events-disk-hangs: a disk that hung under the events file alone raised no alert for hours

**State:** fixed.

**How it showed.** With the ledger on a sound disk and writes to the events file blocked, `disk_failing` was still 0 after 30 s. The guide
says 2 s.

**Cause.** It was set only when 16,384 events were waiting.

**Fix.** It is set while one write of an event or an evidence file has been under way for 2 s.

**Test.** `tests/e2e/test_blocked.py -k events_file`, with a full FIFO for the file. It fails without the fix.

**Cost.** Two readings of the clock for each event.

**Second reader.** By reading: the retries of evidence are not timed, but `disk_failing` is set throughout them. The test passes under both
sanitizers. A stop still waits for a write that hangs.
