# restart-redates-verdicts: a restart moves the dates of verdicts

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A verdict's date moves by the time that the disk took to store it, if the routers asked lose power just after it, restart after a full disk refused its event, or have more than 1,024 such events to keep. The upgrade from 0.2.0 moves a standing verdict's date 3 to 4 s later.

**How it showed.** A tester restarted a lab's routers, and compared the page before and after.

**Cause.** A restarted router no longer reports the event in which it took the verdict. `story_of`, in `src/cli/incident/story.cc`, then gives the verdict's epoch as its date, and that lies some seconds ahead.

**Fix.** `daemon/verdict_events` keeps the events that date verdicts, in the state folder, and gives them with the first answer to `events`. They also outlast the 2,048 events in memory and the 4,000 that an open page keeps, each of which moved the date in the same way.

**Test.** `TestAMeshThatIsRestarted::test_keeps_the_dates_of_its_verdicts`, in `tests/e2e/test_page_incidents.py`; and `TheEventsOfVerdicts`.

**Cost.** One append for each such event, without a sync.

**A second fix.** A date that was not in that file still fell back to the epoch. Now the ledger stores with each record, in the same write, the time at which it took it. A router's status gives that as `taken_at` for a verdict whose event it lacks, and `story_of` prefers it to the epoch. It costs 10 bytes for each record. Given for every verdict, it would make each router's list differ from all others', and a NOC fetches only lists that it has not seen.

**What is left.** The stored time is from before the write, and the event from after it, as nothing is excluded before it is durable. So no write can hold the event's own time. Dating every verdict by the stored time would hide a slow disk from `spread`, and has the cost for the NOC. A record of an earlier release, and one that came as the router caught up, still has only its epoch. The last test in `tests/e2e/test_verdict_dates.py` empties the file, as a loss of power may. It requires a date between the accusation and the event, and is expected to fail on the very same date.

A second reader checked the changed test, which only gained an assertion.
