# flapping-links-shield-a-dropper

**State:** not reached.
**Known issue:** A router with 32 `unstable` links can give no other verdict until their probation ends, so a dropper between two such hubs is not excluded for 10 minutes or more.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `place` in verdict/slots.cc needs a free slot or a merger, and verdicts on 32 links have none. Compare [full-slots](full-slots.md).

**Test.** [The tester's script](../../tests/finds/detection/flapping-links-shield-a-dropper) is expected to fail. It has the steps.
