# link-verdict-finds-no-slot

**State:** not reached.
**Known issue:** A verdict on a link that finds its author's slots full or resting is forgotten, until the link offends again.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Holdoff::declare` and `FloodWatch::declare` ignore whether the ledger took it. Only segments queue.

**Test.** [The tester's script](../../tests/finds/reboots/link-verdict-finds-no-slot) is expected to fail. It has the steps.
