# hung-events-file-mutes-the-log

**State:** not reached.
**Known issue:** While the events file's disk hangs, tallyd logs no event, not even the alarm about that disk.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `EventLog::write` appends to the file first, and logs afterwards on the same thread.

**Test.** [The tester's script](../../tests/finds/clients/hung-events-file-mutes-the-log) is expected to fail. It has the steps.
