# no-loss-in-an-outage

**State:** not reached.
**Known issue:** While a customer has no route at all, `tally explain` says that customers lose 0.0%.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The figure counts only packets that were sent on a route, and `loss_of` turns no packets into no loss.

**Test.** [The tester's script](../../tests/finds/clients/no-loss-in-an-outage) is expected to fail. It has the steps.
