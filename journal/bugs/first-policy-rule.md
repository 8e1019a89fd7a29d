# first-policy-rule: a tenant's packets took another's route while its own came or went

**State:** partly fixed; the rest was not reached.
**Known issue:** For some milliseconds after a host gets its first policy rule for another table, or loses its last, a packet that went by that table can take the main table's egress, if the table's route came or went at the same time. Add the rule a second before the route, and remove it a second after.

**How it showed.** Blue's table had an `unreachable` default, so the host never sent blue's packets to red. With blue's route added and deleted 11 times under 3,500 packets/s, 1 to 32 of them came out at red's site.
When red's route in the main table flapped, 8 of red's came out at blue's.

**Cause.** The copy of the tables lags the kernel, and packets wait in the TUN device. When the copy lacked a packet's route, the one table that was left seemed the only answer, so the kernel was not asked.

**Fix.** The kernel [notes its next hops](../routing-tables.md#while-routes-change) whenever the host has a rule for another table, and is asked about every packet while the copy may be wrong. In the same runs none strayed, and 0 to 8 were dropped.

**What is left.** The notes begin when `tallyd` hears of the first rule. To close that, every host would have to keep them, or make a system call for each packet. Neither was built.

**Test.** Two in [test_routing_tables.py](../../tests/e2e/test_routing_tables.py); the second is expected to fail.
