# runs-before-its-orders: a router with a new disk ran before it had the orders

**State:** fixed.

**Found by.** A tester.

**How it showed.** With 1,226 orders and links of 1 Mbit/s, an ingress was `running` a second before it had `avoid x`, and sent packets through x.

**Cause.** The mark that ends a neighbour's ledger did not wait for its orders.

**Fix.** It does.

**Test.** `ManyOrders.AreAllAtARouterWithANewDiskBeforeItRuns`.

**Cost.** A link comes up only once the orders of the last 30 days have crossed it, at about 130 bytes each: the second above.

**Tester.** Its script gave orders with `tally` in a mesh of which few routers run, and so now stops at status 3. A copy hands the same orders to the router's socket. A second reader finds that as strict: it shows the bug with the programs of 0.4.0, and holds with these.
