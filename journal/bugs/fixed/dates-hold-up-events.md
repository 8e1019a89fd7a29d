# dates-hold-up-events: a fault of the state folder's disk stops the events file, and loses dates

**State:** fixed.

**How it showed.** A second reader made a running router's `verdict_events` a pipe that nobody opens. The router took a conviction and went on answering, but wrote neither its event nor its evidence. With a file that refused one write, that date was never written.

**Cause.** The [dates of verdicts](restart-redates-verdicts.md) were written by the thread of the events file, and before it, though the package puts that file in `/var/log`. After a failure, the dates were read back from the file that lacked them, once for each event.

**Fix.** They have a thread of their own, which writes all that waits at once. After a failure it writes the file anew from memory, with the next verdict's event.

**Test.** None is left: the file and its thread went when [the ledger took over the dates](../../decisions/one-date.md).

**Cost.** One more thread, which sleeps between verdicts, and a second copy of up to 1,024 events.
