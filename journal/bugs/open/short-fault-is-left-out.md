# short-fault-is-left-out

**State:** not reached.
**Known issue:** A fault that falls within two rounds of probes is left out of an export's finding, which then says that those paths lost nothing.

**How it showed.** A tester had a box drop 307 probes in 9 s. The export named only another box, and said that none of the others' probes was lost. `tally-verify` counted the 307 in the same file.

**Cause.** `locate` takes the two worst rounds out of its table, by `without_an_outage`. That suits the alarm, but the export does not know of it.

**To try.** Leave those rounds out only in deciding whether the loss lasts, or locate the outage by itself.

**Test.** [Its script](../../../tests/finds/probes/short-fault-is-left-out) is expected to fail.
