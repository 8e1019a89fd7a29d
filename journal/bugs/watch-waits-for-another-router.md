# watch-waits-for-another-router

**State:** not reached.
**Known issue:** From a NOC, `tally watch --router` now and then prints an event 2 s late while a router that it does not watch hangs.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Watch::read_on` asks a sample of the whole mesh for pardons, and waits for each. That came with the fix of [watch-keeps-dead-keys](watch-keeps-dead-keys.md).

**Test.** [The tester's script](../../tests/finds/clients/watch-waits-for-another-router) is expected to fail. It has the steps.
