# A full table

`scripts/bench full-table` at 0a15481, on eight quiet cores of an AMD EPYC: 1,000,000 IPv4 and 200,000 IPv6 routes at one ingress, while a
ping crosses the mesh every 2 ms. [The journal](../../decisions/kernel-routes.md) has the design.

| step | its command, s | followed after, s | peak memory, MB | slowest ping, ms | answered | link failures |
|---|---|---|---|---|---|---|
| `ip -batch` adds the table | 39.2 | 39.2 | 138 | 8.9 | 19457 of 19457 | 0 |
| it moves every route | 29.6 | 29.7 | 138 | 8.4 | 14602 of 14602 | 0 |
| it gives every route two next hops | 32.5 | 32.5 | 138 | 10.9 | 15445 of 15446 | 0 |
| the table is read again | 3.5 | 3.5 | 138 | 3.8 | 1745 of 1745 | 0 |
| it deletes the table | 31.0 | 31.1 | 138 | 7.8 | 15487 of 15487 | 0 |
| BIRD learns it by iBGP across the mesh | | 16.8 | 138 | 12.7 | 7459 of 7460 | 0 |

`tallyd` is within 0.1 s of the kernel. The rest is `ip` itself, which takes 37 s to add the table with no `tallyd` running.
A ping that is under way when a step ends counts as unanswered.

Later, on a busy Xeon that added the table in 11.7 s: `tallyd` was killed and started again with its device held, and had
followed the whole table 1.3 s after the kill. 33 of 497 pings were lost. A stand-in held the device, as the machine ran no systemd.
