# retired-router-stops-a-rotation

**State:** not reached.
**Known issue:** If a retired router is still in a neighbour's certificate and all routers have restarted since, `tally key rotate` calls it out of touch, and needs `--despite-partition`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** By reading, `living_on` in cli/held_signatures.cc strikes out only routers whose certificate is held. That came with the fix of [rotation-in-a-partition](rotation-in-a-partition.md).

**Test.** [The tester's script](../../tests/finds/operator/retired-router-stops-a-rotation) is expected to fail. It has the steps.
