# equal-routes-reordered

**State:** not reached.
**Known issue:** When one of several equal routes fails, flows of the others are moved and reordered too.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `home_of` takes the bucket modulo the number of routes.

**Test.** [The tester's script](../../tests/finds/packets/equal-routes-reordered) is expected to fail. It has the steps.
