# restart-redates-verdicts: a restart moves the dates of verdicts

**State:** partly fixed; the rest was not reached.
**Known issue:** A verdict's date moves to its epoch, some seconds off, if the routers asked lose power just after it, restart after a full disk refused that date, or have more than 1,024 such events to keep.

**How it showed.** A tester restarted a lab's routers, and compared the page before and after.

**Cause.** A restarted router no longer reports the event in which it took the verdict. `story_of`, in `src/cli/incident/story.cc`, then gives the verdict's epoch as its date, and that lies some seconds ahead.

**Fix.** `daemon/verdict_events` keeps the events that date verdicts, in the state folder, and gives them with the first answer to `events`. They also outlast the 2,048 events in memory and the 4,000 that an open page keeps, each of which moved the date in the same way.

**Test.** `TestAMeshThatIsRestarted::test_keeps_the_dates_of_its_verdicts`, in `tests/e2e/test_page_incidents.py`; and `TheEventsOfVerdicts`.

**Cost.** One append for each such event, without a sync.

**What is left.** A date that is not in that file falls back to the verdict's epoch. The last test in `tests/e2e/test_verdict_dates.py` empties the file, as a loss of power may. Only a date that is stored with the verdict itself would end this.
