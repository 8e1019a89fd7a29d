# second-table-stops-failover

**State:** not reached.
**Known issue:** A multipath route does not leave a dead egress if another table reaches the same addresses by that egress alone.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `TableChoice::common_to_those_taken` counts both tables as taken, and keeps only what they share.

**Test.** [The tester's script](../../tests/finds/clients/second-table-stops-failover) is expected to fail. It has the steps.
