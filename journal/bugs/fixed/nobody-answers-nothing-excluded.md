# nobody-answers-nothing-excluded: with no router heard, the page says that nothing is excluded

**State:** fixed.

**How it showed.** A tester had a router convicted, and crashed all routers.

**Cause.** `verdicts.js` and `timeline.js`, in `src/cli/page/js`, read an empty list as "none", whoever was heard.

**Fix.** An empty list reads as "none" only if the view is fresh and complete. `knowsAll`, in `common.js`, decides that for all of the page.

**Test.** `TestAMeshThatIsRestarted::test_is_not_said_to_exclude_nothing_while_no_router_answers`, in `tests/e2e/test_page_incidents.py`.

**Cost.** None.
