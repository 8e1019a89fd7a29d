# idle-but-congested

**State:** not reached.
**Known issue:** A router that has dropped nothing can be `congested` after it and an overloaded neighbour restart.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Not traced in full. It needs a start with a torn disk in the second half of an interval: compare [needless-congested](needless-congested.md).

**Test.** [The tester's script](../../tests/finds/reboots/idle-but-congested) is expected to fail. It has the steps.
