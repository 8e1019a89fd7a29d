# avoid-yields-to-a-flap

**State:** not reached.
**Known issue:** After the other way has flapped, traffic crosses an avoided router for 30 s more.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** An order costs no more in `RouteTable::add_drains` than an ingress's own suspicion can.

**Test.** [The tester's script](../../tests/finds/operator/avoid-yields-to-a-flap) is expected to fail. It has the steps.
