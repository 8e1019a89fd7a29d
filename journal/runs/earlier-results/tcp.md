# One TCP flow, and a ping beside it

`scripts/bench tcp` at 0a15481, on eight quiet cores of an AMD EPYC. Two hosts talk across four routers in a row, on virtual
1,500-byte cables. Each figure is the median and range of three rounds of 8 s, with the systems taking turns. Tallymesh
audits and encrypts. The two tunnels end at every router, as its links do. [The journal](../../decisions/offloads.md) says how it got here.

| fast cables | Mbit/s | routers' CPU, ns a byte | median ping, ms | 95th percentile |
|---|---|---|---|---|
| kernel, offloads off | 1,733 (1,662 to 1,757) | | 0.1 | 0.1 |
| kernel | 24,605 (24,510 to 29,278) | | 0.1 | 0.1 |
| fastd | 625 (621 to 642) | 64.8 | 1.8 (1.6 to 2.1) | 2.6 |
| wireguard-go | 357 (354 to 409) | 116.6 | 2.4 (2.3 to 2.6) | 3.9 |
| **tallyd** | 3,218 (3,042 to 3,224) | 7.1 | 3.8 (3.8 to 4.2) | 8.4 |
| tallyd, cables' offloads off | 1,154 (1,109 to 1,178) | 18.7 | 4.5 (4.5 to 4.8) | 7.5 |
| tallyd, `offloads: false` | 865 (819 to 917) | 28.6 | 5.5 (5.0 to 5.7) | 8.9 |
| tallyd at bb59a2c, two rounds afterwards | 887 (795 to 979) | 30.1 | 26.3 (23.1 to 29.5) | 36.0 |

That is 1.86 times the kernel with its offloads off, but only 0.67 where the cables, the hosts' own included, have theirs off too.
Virtual cables pass a train of datagrams whole, as a network card with UDP segmentation and GRO would.

Below, cables are slowed to 100 Mbit/s, with a queue of 100 ms. With an MTU of 1,400, TCP can get at most 89 of those.

| | | Mbit/s | median ping, ms | 95th percentile |
|---|---|---|---|---|
| all three slow | kernel | 96 | 80.8 (79.7 to 81.9) | 101 |
| | fastd | 92 (77 to 92) | 11.3 (9.5 to 12.1) | 14.7 |
| | wireguard-go | 91 (89 to 91) | 153 (22 to 156) | 185 |
| | **tallyd**, no capacity | 89 | 4.3 (4.2 to 4.6) | 6.6 |
| | **tallyd**, certified for 98 | 86 | 8.8 (6.7 to 9.6) | 13.0 |
| | tallyd at bb59a2c, no capacity | 88 | 76.8 | 98 |
| only the middle one | kernel | 96 | 80.8 (80.3 to 81.4) | 101 |
| | fastd | 92 (91 to 92) | 9.3 (9.0 to 9.4) | 11.3 |
| | wireguard-go | 92 (91 to 92) | 152 (151 to 163) | 183 |
| | **tallyd**, no capacity (one later run, on a busy machine) | 83 | 110 | 394 |
| | tallyd at bb59a2c, no capacity (on that machine) | 88 | 77.0 | 100 |

**The middle link without a capacity is a miss.** A transit router may drop nothing that its neighbour cannot vouch for, so the
queue fills. It raises an alarm with the rate to certify, and if the overflow goes on, the link is excluded without blame. These runs were made before such a link [was measured](../../bugs/open/uncertified-link.md).

One round of 5 s at f254423, on another machine, agrees: 2,966 Mbit/s, beside 1,561 for the kernel with offloads off, 550 for fastd and 590 for
wireguard-go. On certified links it gave 86 Mbit/s, and a median ping of 6.6 ms.

## After the bug fixes

`bench/tcp.py --systems tallyd --links fast --rounds 1`, five times for each commit in turn, on another and slower EPYC.
The later commit has the egress's firewall, and its checks of sources and of replays.

| | Mbit/s |
|---|---|
| `3b1411c` | 2,066 (1,971 to 2,235) |
| `48885de` | 2,040 (1,792 to 2,087) |

The later median lies within the earlier range. A cost of a few per cent would not show.

The same again for the fixes of protocol 5, which add sums to receipts, more fingerprints, and a socket for each neighbour:

| | Mbit/s |
|---|---|
| `57ebd58` | 1,971 (1,898 to 2,191) |
| `beb3ced` | 1,999 (1,946 to 2,103) |

And for all the fixes together, with the hash of each datagram that protocol 6 adds:

| | Mbit/s | routers' CPU, ns a byte |
|---|---|---|
| `3b1411c` | 2,585 (2,458 to 2,643) | 9.8 |
| `bd704a3` | 2,261 (2,054 to 2,615) | 11.7 |

So they cost this flow about an eighth of its rate. Which fix costs how much was not measured.

One flow's segments are busy, and so only sampled. A mesh of many thin segments [pays more](../../bugs/open/collapse-at-640.md).
