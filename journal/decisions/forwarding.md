# One router on one core

The target is half the packets a second of a bare UDP relay with the same socket and batching, and a quarter of the CPU
at most for auditing. `scripts/bench relay` measures both ([tables](../runs/earlier-results/relay.md)).

| router / bare relay | 64 bytes | IMIX | 1,400 bytes |
|---|---|---|---|
| 1,572-byte datagrams | **42%** (1.8 million packets/s) | 53% | 77% |
| 8,972-byte datagrams | **26%** (3.2 million) | 58% | 69% |

At 20,000 packets/s auditing takes 1 to 4% of a transit router's CPU, and at most 17% at an egress. A router adds 31 to
62 µs at the median and about 100 µs at p99, which on this busy machine cannot be told from the bare relay's.

**Small packets miss the target.** With its 28-byte header, 16 of them share a datagram where the bare relay fits 23.
The kernel is two thirds of the router's time and charges by the datagram, so a router that did nothing else would reach
about 70%. With large datagrams the bare relay spends 80 ns a packet, and our two fingerprints alone take half of that.

On a virtual EPYC, three runs of a second each, the medians were worse: 33% and 27% for 64 bytes, 53% and **42%** for
IMIX, 66% and 58% for 1,400 bytes. The runs differed by up to 80%.

## What the profile found

Together these took a 64-byte packet from about 690 ns to 540 ns, in alternating runs:

- GCC 12's `std::ranges::copy` copied each outgoing datagram byte by byte.
- A parsed stamp was built in one place and copied to another, and the copy waited for the stores before it.
- That wait only moved to the next such load, for the stores were to cold memory: at a million packets a second, 50 ms
  of datagrams await their receipt, more than the cache or the buffer pool holds. A receipt now also leaves after 64
  datagrams, and `malloc` and the stall left the profile.

Passing GHASH its state in one aligned store gained nothing that we could measure, and was dropped.

## Why half is out of reach for small packets in large datagrams

On an idle EPYC, 64-byte packets in 8,972-byte datagrams; eight runs of each, in turn, in millions of packets a second.
The variants were patches of a line or two, and the last two cannot audit: they only show what there is to gain.

| | median | range | of the bare relay |
|---|---|---|---|
| bare relay | 12.5 | 9.7 to 13.4 | |
| the router | 3.7 | 2.9 to 3.9 | 29% |
| its two fingerprints made independent, so that they can overlap | 3.6 | 3.0 to 3.9 | 28% |
| with link-time optimisation | 3.5 | 2.4 to 3.9 | 28% |
| one fingerprint | 4.0 | 3.5 to 4.4 | 32% |
| none | 4.7 | 3.9 to 4.8 | 37% |

So **no digest could meet the target**. Half of the bare rate allows 160 ns a packet. On a Xeon, the kernel took 43% of the
router's time, as the header makes 40% more bytes to move, and the link's authentication 7%. The rest is the ladder of
checks, the log and the queue, none over 5%.

An egress hashes each packet twice, for its seal and for its log, and that is much of auditing's share there. Logging the
seal instead would halve it, but the ingress knows the seal's key. It could make two packets with one seal, and the
egress would then sign that it took two of a packet which its correct neighbour passed once.

Two of its four calls of GHASH are for the short stamp, so we gave that to SipHash: in the seal (b7e1824), and then in the
log too (0dcb8e2). Auditing's share at a batched egress, as the median and range of five runs in turn:

| | as it was | the seal | the seal and the log |
|---|---|---|---|
| one machine | 25.3% (23.0 to 27.7) | 23.0% (22.2 to 25.9) | |
| another of the same kind | | 26.4% (24.9 to 27.3) | 25.9% (25.2 to 27.1) |

The first looked like a win until it was run again. The share sits at its target, on either side by chance, and both
changes were taken back.

## Wrong measurements

- With all nodes as threads of one process, GHASH seemed seven times dearer than it is ([why](digest.md)).
- The router once beat the bare relay, at 121%. Waking a sleeping sink is charged to the sender, and the bare sink, being
  faster, slept more. Now the ends go by a clock.
- On a busy machine the sources starve and any ratio can come out. A row is now void unless both relays were busy.
