# An order's effect follows from what is stored

Testers found seven ways in which an order was confirmed and its effect was lost or misapplied. In most, something in memory stood between the disk and the effect.

| question | chosen | not chosen, and why |
|---|---|---|
| When does a `clear` act? | At every review while it is in force, on whatever last offended before its date. That date is stored with the probation | A stored note that it was carried out: an empty disk has none, and would apply an old order to a new verdict |
| When is a command confirmed? | When all writes so far are synced, for every command that changes the router | Only if it wrote something: a repeat writes nothing |
| Where are the checksums? | In a second table. Triggers drop the checksum of a row that any other program writes | A third column, or a prefix of the value: an older `tallyd` could not use the store, and a plain second table would show its writes as damage |
| How does blame outlive a damaged log? | A spare copy that is synced at the same time as the log | To sync it afterwards doubles the wait at each hop. To empty the log takes five syncs, which [took links down](../bugs/fixed/pardon-on-slow-disks.md) |

The options that lost were argued, and not built.

An ingress's doubts about a router have no date. So a `clear` ends them once, when it is new there, and not at every review: that would also end the doubts that came after it.

`tests/e2e/test_stopped_commands.py` takes the commands from the daemon's own list, and stops each at every write and sync of the store.
