# cut-off-routers-unprove-a-conviction

**State:** not reached.
**Known issue:** A few cut-off routers with stale verdicts can make the NOC call a true conviction unproven.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `askers_for` always picks the routers with the most open items, and their lone signatures count as enough.

**Test.** [The tester's script](../../tests/finds/answers/cut-off-routers-unprove-a-conviction) is expected to fail. It has the steps.
