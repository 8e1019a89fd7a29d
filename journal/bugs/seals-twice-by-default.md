# seals-twice-by-default

**State:** not reached.
**Known issue:** If most hosts run with fast clocks, and then all come back with old disks and the right time, epochs are sealed twice with different sets.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Routers seal on a time that no synchronised clock supports, and nothing outlasts the disks to say so.

**Test.** [The tester's script](../../tests/finds/reboots/seals-twice-by-default) is expected to fail. It has the steps.
