# slow-spare-circuit

**State:** not reached.
**Known issue:** A link fails for 1.7 s when its quick circuit is cut and the other is over 125 ms slower.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The round trip is measured only on circuits in use, and `Liveness::deadline` gives no grace when they change.

**Test.** [The tester's script](../../tests/finds/packets/slow-spare-circuit) is expected to fail. It has the steps.
