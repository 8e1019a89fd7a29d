# watch-is-quiet-while-behind

**State:** not reached.
**Known issue:** `tally watch` gives no warning when its router has not caught up, or is the last that it still hears.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Watch::gather` returns in silence when nobody is heard.

**Test.** [The tester's script](../../tests/finds/answers/watch-is-quiet-while-behind) is expected to fail. It has the steps.
