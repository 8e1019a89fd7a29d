# resends-stop-at-64

**State:** not reached.
**Known issue:** On a route so long that packets are split, a transit router's death loses packets that should be resent.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Repeated::add` refuses a resend once its run has 64 ranges, and each split packet makes one.

**Test.** [The tester's script](../../tests/finds/packets/resends-stop-at-64) is expected to fail. It has the steps.
