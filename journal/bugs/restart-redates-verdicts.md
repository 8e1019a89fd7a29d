# restart-redates-verdicts: a restart moves the dates of verdicts

**State:** not reached.
**Known issue:** After all routers and `tally web` have restarted, the page dates each verdict up to about 4 s later than before.

**How it showed.** A tester restarted a lab's routers, and compared the page before and after.

**Cause.** A restarted router no longer reports the event in which it took the verdict. `story_of`, in `src/cli/incident/story.cc`, then gives the verdict's epoch as its date, and that lies some seconds ahead.

**Test.** `TestAMeshThatIsRestarted::test_keeps_the_dates_of_its_verdicts`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
