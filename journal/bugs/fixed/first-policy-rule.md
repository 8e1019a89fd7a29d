# first-policy-rule: a tenant's packets took another's route while its own came or went

**State:** fixed.

**How it showed.** Blue's table had an `unreachable` default, so the host never sent blue's packets to red. With blue's route added and deleted 11 times under 3,500 packets/s, 1 to 32 of them came out at red's site.
When red's route in the main table flapped, 8 of red's came out at blue's.

**Cause.** The copy of the tables lags the kernel, and packets wait in the TUN device. When the copy lacked a packet's route, the one table that was left seemed the only answer, so the kernel was not asked.

**Fix.** The kernel [notes its next hops](../../decisions/routing-tables.md#while-routes-change) whenever the host has a rule for another table, and is asked about every packet while the copy may be wrong. In the same runs none strayed, and 0 to 8 were dropped.

**Second fix.** The notes begin only when `tallyd` hears of the first rule, and packets from before that took the main table. Now the forwarding thread looks, after each run of reads, whether a change of the rules is unread.
If so, or if a rule for another table has been there since the oldest waiting packet came, a packet passes only if the routes have not changed either, or the notes reach back to it.
A change counts from the kernel's notice of it, which comes before the call that makes it returns. [The moment before that notice](route-before-its-notice.md) was a bug of its own.

**Test.** `test_while_one_sites_route_comes_and_goes...` and the next in [test_routing_tables.py](../../../tests/e2e/test_routing_tables.py). The second fails with the programs of a01601c2.

**Cost.** Every ingress makes one `poll` for each run of up to 32 reads.
