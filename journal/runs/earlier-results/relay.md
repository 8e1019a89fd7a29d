# One router on one core

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `scripts/bench relay` at `9b1f4a6`, on an otherwise idle virtual AMD EPYC, over loopback.
The router is tallyd's own `Daemon`, in transit, with auditing
on. The bare relay has the same socket, `recvmmsg` and `sendmmsg` batches and shared datagrams, and only moves each
packet into the datagram for its next hop. IMIX is 7:4:1 of 40, 576 and 1,400 bytes.

## Packets a second

The two take turns, 3 times each: the median, and the range. Sources keep a window of packets in flight, so none
is lost; "busy" is how much of its core the relay used. The target is 50%. A row is void if a relay was
left idle, as on a busy machine. The load average was 1, on 32 cores.

| packets | datagrams | bare, thousands | router, thousands | router / bare | busy | target |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | 1572 | 3,588 (3,522 to 3,621) | 1,654 (1,611 to 1,686) | 46% | 100%, 100% | missed |
| IMIX | 1572 | 715 (702 to 781) | 456 (442 to 471) | 64% | 100%, 100% | met |
| 1,400 | 1572 | 177 (158 to 184) | 140 (130 to 144) | 79% | 100%, 100% | met |
| 64 | 8972 | 12,664 (12,637 to 12,734) | 3,387 (3,342 to 3,770) | 27% | 99%, 99% | missed |
| IMIX | 8972 | 2,343 (2,341 to 2,402) | 1,426 (1,384 to 1,470) | 61% | 94%, 100% | met |
| 1,400 | 8972 | 577 (538 to 611) | 418 (397 to 420) | 72% | 95%, 100% | met |

At `f01195a` the two rows of 64 bytes were 51% and 31%. With no fingerprints at all, the second
[would reach 37%](../../decisions/forwarding.md#why-half-is-out-of-reach-for-small-packets-in-large-datagrams).

## Delay added

Microseconds at 20,000 packets/s with no batching timer: the percentile of the delay from source to sink through the relay, less the same percentile without it.

| packets | relay | p50 | p99 |
| --- | --- | --- | --- |
| 64 | bare | 46 (86 - 40) | 63 (138 - 75) |
| 64 | router | 49 (96 - 47) | 63 (155 - 92) |
| IMIX | bare | 50 (90 - 40) | 65 (147 - 82) |
| IMIX | router | 48 (98 - 50) | 80 (171 - 91) |
| 1,400 | bare | 43 (83 - 40) | 63 (140 - 77) |
| 1,400 | router | 47 (96 - 49) | 78 (167 - 89) |

## Auditing's share of CPU

At 20,000 IMIX packets/s, by `perf record -e cpu-clock`, kernel included: the samples with the packet log, a tally, a report, a seal or the route watch on the stack. The ends have no TUN device here, which makes their share look larger. The target is 25%.

| batch_ms | role | samples | auditing | target |
| --- | --- | --- | --- | --- |
| none | ingress | 20880 | 4.4% | met |
| none | transit | 16764 | 1.2% | met |
| none | egress | 7766 | 4.8% | met |
| 5 | ingress | 2265 | 13.5% | met |
| 5 | transit | 2433 | 6.3% | met |
| 5 | egress | 1158 | 24.0% | met |

The last row is met by chance: five runs a little earlier, with the same auditing, gave 23.0 to 27.7%, and three of them missed.
