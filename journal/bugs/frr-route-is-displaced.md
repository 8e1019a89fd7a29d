# frr-route-is-displaced

**State:** not reached.
**Known issue:** A route of `tallyd` displaces FRR's route to the same prefix, so an edge with a default route from FRR can lose every link.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** FRR reads a kernel route's distance from the top byte of its metric, and 2048 gives 0.

**Test.** [The tester's script](../../tests/finds/hosts/frr-route-is-displaced) is expected to fail. It has the steps.
