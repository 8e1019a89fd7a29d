# tenant-race: a packet by a host's first other table can reach another tenant

**State:** not reached.

**Known issue:** In the moment between a host's first rule for another table and the kernel's notice of it, a packet of that table can be sent by the main table's next hop. It takes the table's first route just before the rule. Add the rules before the routes.

**How it shows.** It was argued at the fix of [route-before-its-notice](../fixed/route-before-its-notice.md), and has never been seen on the unchanged programs. With the notices held back it shows every time, in both families: blue's packet comes out at red's site.

**Cause.** The kernel uses a rule before it tells of it. Until `tallyd` has heard of a rule or a route for another table, it takes every packet to have come by the main one.

**Why it is open.** Nothing but the notice tells of the rule. The kernel would have to note every packet's next hop on every edge, which [nearly tripled the cost of a packet](../../decisions/routing-tables.md#while-routes-change). That was weighed, and not built.

The first page argues a second race, which was not tried: a packet without ports that looks like another tenant's, whose route was deleted less than a second before.

**Test.** `test_nor_does_one_by_the_hosts_first_other_table` in [test_late_notices.py](../../../tests/e2e/test_late_notices.py).
