# page-hides-verdicts

**State:** not reached.
**Known issue:** The page shows only 200 verdicts, and does not say that there are more.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `view_of_accounts` cuts the list.

**Test.** [The tester's script](../../tests/finds/answers/page-hides-verdicts) is expected to fail. It has the steps.
