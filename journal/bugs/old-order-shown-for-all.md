# old-order-shown-for-all

**State:** not reached.
**Known issue:** `show orders` takes an order and its replacement for one, and can give the old time left as that of all routers.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** cli/show.cc merges orders by routers, kind and reason, and keeps the first router's time.

**Test.** [The tester's script](../../tests/finds/clients/old-order-shown-for-all) is expected to fail. It has the steps.
