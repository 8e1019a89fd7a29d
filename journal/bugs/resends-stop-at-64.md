# resends-stop-at-64

**State:** tried and failed.
**Known issue:** On a route so long that packets are split, a transit router's death loses packets that should be resent.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Repeated::add` refuses a resend once its run has 64 ranges, and each split packet makes one.

**Test.** [The tester's script](../../tests/finds/packets/resends-stop-at-64) is expected to fail. It has the steps.

**Tried last.** [Dating packets by segment](../dates.md) ends this bug, but lets invented packets hide, so it was not merged. It is the way to go on.
