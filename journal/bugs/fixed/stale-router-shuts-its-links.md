# stale-router-shuts-its-links: a burst of orders made a router with an old key shut its links

**State:** fixed.

**Found by.** A tester.

**How it showed.** One router had missed a rotation. After 406 orders in 4 s it closed both its links for a minute, as flooded, and its customers lost all their packets.

**Cause.** An operator's signature that it did not know counted as the neighbour's waste, but for a session's first minute.

**Fix.** It does not count while the neighbour advertises another number of retired keys. That covers records too, and a neighbour that has yet to reload and passes on a thief's orders.

**Test.** `ManyOrders.CostARouterThatLacksTheNewKeyNoLink`.

**Cost.** A liar that advertises such a number is not shut out for false signatures of the operator's. Its budget of work still bounds them.

**Tester.** Its script gave orders with `tally` in a mesh of which few routers run, and so now stops at status 3. A copy hands the same orders to the router's socket. A second reader finds that as strict: it shows the bug with the programs of 0.4.0, and holds with these.
