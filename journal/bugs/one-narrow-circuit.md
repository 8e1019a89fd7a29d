# one-narrow-circuit

**State:** not reached.
**Known issue:** If only one circuit of a link loses large datagrams, the link keeps sending them, and becomes `lossy`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `UnderlayWatch::on_probe` ends small datagrams for the whole link when any circuit answers a large probe.

**Test.** [The tester's script](../../tests/finds/packets/one-narrow-circuit) is expected to fail. It has the steps.
