# dead-router-shown-up

**State:** not reached.
**Known issue:** When a dead router cuts off another that the NOC still hears, `tally show links` calls their link up.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The map is made from the largest part's last words, and `mark_unreachable` starts from every router that was heard.

**Test.** [The tester's script](../../tests/finds/clients/dead-router-shown-up) is expected to fail. It has the steps.
