# removing-a-dead-circuit-stops-a-sound-one

**State:** not reached.
**Known issue:** If a dead circuit that is not the last in its list is removed, a sound one is out of use between the reloads of the two ends.

**How it showed.** A tester removed the first of three circuits, and reloaded one end. The link had 20 of its 40 Mbit/s, and a load of 25 lost 26%.

**Cause.** Circuits are known by their place in the list. `Circuits::decide` intersects two sets of them, each in another end's numbering.

**To try.** Name a circuit by its addresses in the checks.

**Test.** [Its script](../../../tests/finds/cables/removing-a-dead-circuit-stops-a-sound-one) is expected to fail.
