# class-routed-probes-name-a-sound-box

**State:** not reached.
**Known issue:** Paths are traced with DSCP 0 only. Where a carrier sends another class by another way, its loss is laid to the boxes of the wrong way.

**How it showed.** A tester routed EF through a box that dropped 20% of it. The answer listed a box that had seen no EF packet, and left out the faulty one.

**Cause.** `Sender::trace` always sends DSCP 0, and `table_of` gives that path to every DSCP.

**To try.** Before naming a cause that has a DSCP, trace its ports with that DSCP.

**Test.** [Its script](../../../tests/finds/probes/class-routed-probes-name-a-sound-box) is expected to fail.
