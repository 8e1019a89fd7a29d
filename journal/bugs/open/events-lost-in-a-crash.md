# events-lost-in-a-crash: the event log can lack a verdict that the router has passed on

**State:** no fault.
**Limit:** A router that is killed just as it passes a verdict on, above all with `batch_ms`, can leave no word of that in its events file until its next start. Its ledger has the verdict, and its date.

**How it showed.** A tester killed a router as soon as its neighbour had an accusation from it.

**Cause.** Events are written by a thread of their own, so that a slow disk stops no packet. With `batch_ms` they are handed to it only at the end of a turn, and blame is passed on between two turns.

**Tried.** [A patch](events-lost-in-a-crash.patch) hands them over before anything is relayed. On a loaded machine the tester's case still showed, as nothing waits for the writer. A wait would put the events file's disk into the path of blame at every hop.

**Test.** `test_a_verdict_that_was_passed_on_is_in_the_events_when_its_router_crashes` in `test_event_log_open_bugs.py` is expected to fail. It delays the file's writes, so it needs no race, as the tester's script did.
The same test shows that the next start logs the verdict, at the time of that start, and that answers give it the date from before the crash.
A start logs only what is in force. So an accusation that a conviction replaced in the same moment stays out of the file, though `explain` tells of it.

**The argument, checked.** It is no fault. A fix exists, as blame could wait for that write, but nothing asks for it. Promise 3 is kept by the ledger, no command confirms a line of this file, and no answer of a live router takes a verdict or its date from it.
The file lacks lines, and holds no false one. The expected failure first asserts the next start's line, and the date.
