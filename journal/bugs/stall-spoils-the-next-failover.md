# stall-spoils-the-next-failover

**State:** not reached.
**Known issue:** After a stall on one of several equal routes, packets are reordered, and the next failure within 20 s loses some.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Flows that shared a backup leave holes, which fill the run's 64 ranges in `Repeated::add`.

**Test.** [The tester's script](../../tests/finds/packets/stall-spoils-the-next-failover) is expected to fail. It has the steps.
