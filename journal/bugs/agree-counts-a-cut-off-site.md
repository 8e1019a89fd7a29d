# agree-counts-a-cut-off-site

**State:** not reached.
**Known issue:** With `f` of 3 or more, `tally agree` can succeed while a small site is cut off.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `without_those_behind` takes the number of links plus one for the number of routers.

**Test.** [The tester's script](../../tests/finds/answers/agree-counts-a-cut-off-site) is expected to fail. It has the steps.
