# drained-restart-unstable

**State:** not reached.
**Known issue:** An edge's fourth restart within two minutes gets segments called `unstable`, although it was drained each time.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Not traced in full. A drain does not move an edge's own customers' traffic, so its links fail while they are in use.

**Test.** [The tester's script](../../tests/finds/reboots/drained-restart-unstable) is expected to fail. It has the steps.
