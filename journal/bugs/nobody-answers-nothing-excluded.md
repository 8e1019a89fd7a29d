# nobody-answers-nothing-excluded: with no router heard, the page says that nothing is excluded

**State:** not reached.
**Known issue:** While no router answers, the page says under its warning that nothing is excluded and nothing has happened, although a conviction is in force.

**How it showed.** A tester had a router convicted, and crashed all routers.

**Cause.** `verdicts.js` and `timeline.js`, in `src/cli/page/js`, read an empty list as "none", whoever was heard.

**Test.** `TestAMeshThatIsRestarted::test_is_not_said_to_exclude_nothing_while_no_router_answers`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail.
