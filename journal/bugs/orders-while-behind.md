# orders-while-behind

**State:** not reached.
**Known issue:** A router that is catching up says that no order is in force, with status 0.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `statuses` in cli/show.cc asks whether it has caught up only for a full status.

**Test.** [The tester's script](../../tests/finds/clients/orders-while-behind) is expected to fail. It has the steps.
