# verdicts-behind-a-size-filter: a router that got only small datagrams sealed without the others' verdicts

**State:** fixed.

**How it showed.** Row 15 of `testbed/promises/promise-check firewall`, once. A firewall drops what is over 900 bytes, and q1 sealed an epoch without three records that were 7 s old. It was first laid to [slower-than-delta](slower-than-delta.md).

**Cause.** Hellos and handshakes pass such a wire, but a full chunk of the control stream does not. It is never given up, so the stream stood still for 5 s, and the session ended. The next one began with the same records, in chunks as large.
So q1 heard no verdict for as long as the filter stood, and went on sealing.

**Fix.** While a link [doubts large datagrams](back-into-the-hole.md), its chunks have 600 bytes. And a session that ends because its receipts stopped raises that doubt, as lost packets did already.

| that play's mesh and filter in the simulator | runs with a split epoch | q1 had no link up for 29 s or more |
|---|---|---|
| before | 12 of 40 | 20 of 40 |
| small chunks alone | 0 of 42 | not counted |
| both | 0 of 132 | 0 of the 12 that were looked at |

Small chunks alone are not enough where only records are large: then no packet is lost, and nothing raised the doubt.

**Weighed.** That a router with no link up seals nothing. It would have been silent for half a minute in half of those runs, which breaks row 18, and still without the verdicts.

**Test.** `ARouterBehindAFilterOfLargeDatagrams.*`. Without the second half of the fix, q never hears of the conviction.

**What it does not cover.** A wire that passes hellos but not 700 bytes was [size-filter-remainder](size-filter-remainder.md).

**Cost.** A link whose receipts stopped for any other reason comes back one probe later.
