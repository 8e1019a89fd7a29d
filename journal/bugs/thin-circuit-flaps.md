# thin-circuit-flaps

**State:** not reached.
**Known issue:** A thin circuit beside a wide one is reported as down under load, with no fault.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Trains are sized by the whole link's rate, and one circuit gets all of a train.

**Test.** [The tester's script](../../tests/finds/packets/thin-circuit-flaps) is expected to fail. It has the steps.
