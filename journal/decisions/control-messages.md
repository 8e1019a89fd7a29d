# What a neighbour's control message may cost

**The problem.** The stream took any message of up to 4 MiB, and parsed it before asking what it was. A byte was charged to the link's
budget at 7 ns. But two bytes can make an object, and then a byte takes 50 ns. So one neighbour could stop a router for 50 ms at a time, which is
enough to make it shed its customers' packets, with a testimony that answered no trace and did not even count as waste.

One link, messages of 1 MB that hold only empty entries, 50 of them in 30 s. CPU time of the inbox:

| message | before: each, and the longest poll | now |
|---|---|---|
| a testimony that nobody asked for | 30 ms, 52 ms | skipped unread; 0.04 ms |
| an advertisement | 7 ms, 7 ms | skipped unread; 0.03 ms |
| a record | 50 ms, 58 ms | refused by its count of fields; 2 ms |

| option | |
|---|---|
| a limit for each kind, checked after parsing | The harm is done by then |
| a new header with the kind | Not needed: a `Control` message begins with its kind's field number |
| **judge the length and the first two bytes, and count the answers that are owed** | Chosen. The rest of a refused message is dropped as it comes, and never buffered |
| large records only on request | A neighbour can always make us ask, by offering a key. It would only add a round trip to an epoch's 3 s |
| charge every byte at the worst price | Correct routers relay others' traces and summaries, so one asker could spend a correct link's budget |
| **count fields before parsing** | Chosen, for records above all. It also catches a kind that hides behind another: of a `oneof` the last field counts, but all are parsed |

**What we got wrong.** We first limited every signed body where it is read. That turned the operator's message about a certificate with too many
prefixes into "the certificate is damaged", so the limit is now in the count of fields.

**What is left.** A record is news, so nobody can have asked for it, and evidence holds whole certificates, so it may be large. The dearest that we could make has 1 MB
and takes 27 ms. It is charged 30 ms of the link's 60 ms a second. Messages that wait for that budget may still fill 4 MiB.
