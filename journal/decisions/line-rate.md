# One router's speed: the targets, the attempts and the roofline

Seven of the twelve rows of `scripts/bench line-rate` miss. [The results](../../docs/reference/results.md#one-routers-speed) have the latest figures, and [threads](threads.md) has the design.

## On a quiet machine

32 virtual cores of an EPYC of family 25, which has no AVX-512. Each pair of commits took turns in one sitting. One figure is a median of three runs.

| | d0ea2076 | 1291accd, beside it | 010bce74 | cb7721d2, beside it | target |
|---|---|---|---|---|---|
| one TCP flow, default settings, Gbit/s | 2.49; 1.91; 1.99 | 4.45; 5.55; 5.38 | 5.14; 4.67; 5.92 | 5.12; 5.45; 4.84 | |
| on one thread | | 2.7 to 3.0 | 2.75; 2.18; 2.79 | 2.51; 2.22; 3.12 | |
| that against the bare relay | | 0.29 | 0.28; 0.16; 0.37 | 0.26; 0.30; 0.24 | 0.55 |
| transit against it | | 0.30 | | 0.33; 0.33; 0.31 | 0.55 |
| IMIX against it | | 0.14 | | 0.13; 0.13; 0.16 | 0.35 |
| three threads against one | | 1.79 | | 1.69; 1.65; 2.00 | 2.3 |
| idle round trip, ms | | | 0.62; 0.54; 0.49 | 0.47; 0.55; 0.47 | |
| the bare relay's | | | 0.36; 0.32; 0.33 | 0.18; 0.33; 0.27 | |
| their ratio | | 1.9 | 1.7; 1.7; 1.5 | 2.6; 1.7; 1.7 | 1.3 |

A busy machine of family 26 [gave better ratios](../runs/earlier-results/line-rate.md): 0.36, 0.42, 0.18 and 2.0. Only that run had a current wireguard-go.
`bench_relay`, which gives the rows of transit, is not optimised across libraries as `tallyd` now is.

## Each miss

The rooflines are calculated from measured costs.

| row | tried | roofline |
|---|---|---|
| one flow against the bare relay | Trains, one hash for tag and checksum, and checksums in vectors are in. `batch_ms: 0.2` gained nothing. [Bundles](threads.md#bundles) gained a fifth, and were not kept | The bare relay's cost and the passes that an ingress needs allow 0.68 with AVX-512. Half of an ingress's time is the kernel's |
| the same against wireguard-go: 0.72, for 2.0 | the same | wireguard-go uses many cores, and reached 0.49 of the bare relay in that run. So one thread can have at most 1.4 times its rate |
| two threads against it: 1.14, for 2.5 | The crew took one flow from 4.4 to 6.0 Gbit/s, and bundles to 7.0 | The bare relay itself had 2.2 times. One flow is read from one TUN device and written to another, a thread at a time |
| transit, 1,400 bytes | Trains and [a cheaper log and route filter](threads.md#what-each-change-gains) are in. Bundles gained a quarter. io_uring and AF_XDP gained nothing, even for the bare relay | [0.77 with AVX-512](threads.md#the-roofline), where the core would have to take 100 ns in place of 290. About 0.4 without, by the profile below |
| IMIX | Those, and [fetching ahead](packet-pipeline.md). Bundles reached 0.26 | 0.25 without AVX-512, if our own code cost nothing: see below |
| three threads | Hashing, encryption and a copy were moved out of the router's turn | That turn and the socket's each take a third of one thread's time, which allows 3.1. intel-ipsec-mb's one global word, and waits between cores, take from that |
| idle round trip | below | It depends on the host: see below |

## Transit at IMIX

One full core of family 25 at cb7721d2 forwards 1.03 million packets a second, of 332 bytes on average. The target leaves 460 ns for each.

| | share | ns a packet |
|---|---|---|
| the kernel | 37% | 362 |
| GHASH | 29% | 282 |
| the forwarder, parsing and the route filter | 9% | 90 |
| queues, sessions and links | 9% | 84 |
| the census and the log | 6% | 57 |
| copies | 5% | 45 |
| the rest | 5% | 48 |

The first two alone exceed the target, and no class of ours takes over 7%. We found no plain gain, and changed nothing.
[A GHASH on 256-bit registers](packet-pipeline.md#hashes) halves the second row, but was taken out as a home-made primitive.

**A wrong measurement.** On two cores the sources cannot fill the relay, and the profile shows its idle turns. With `--batch-ms 10` SipHash then had 9%, which is 1% in a full router.

## The idle round trip

d0ea2076 had once been measured at 1.2 times the bare relay, and later commits at 1.6 to 1.9, so we suspected trains or the crew. **Most of that was the machine.**
Side by side, d0ea2076 was only 5 to 11% quicker than 010bce74. Its own ratio was 1.5 while the host was slow to wake a core (870 µs for the bare relay), 1.9 when it was quick, and 2.2 with all routers on one core.

Meshes that were built in turn gave medians from 560 to 1,450 µs for one program. So all variants ran at once, and were pinged in a random order, 900 times each.
A preloaded library timed each router from its waking to its sending. Three routers on two cores of a busy Xeon, medians in µs; [the switches](line-rate-idle.patch):

| | round trip | in the ingress | in the transit router |
|---|---|---|---|
| the bare relay | 265 | | |
| d0ea2076 | 539 | 58 | 42 |
| 010bce74 | 573 | 64 | 47 |
| the crew is sized after sending, and a sample of the kernel's queue takes two system calls fewer | 555 | 61 | 45 |
| packets leave before the timers run | 535 | 58 | 39 |
| both | 523 | 51 | 37 |

We kept both, but send once, after the socket and the device, where the trial sent after each. In two more sittings that gave 526 and 511, beside 539 and 525 for d0ea2076, and 575 and 560 before.
With all routers on one core the timers' work is only put off, and d0ea2076 stays 5% quicker. [An earlier trial](threads.md#what-each-change-gains) of the same idea had shown no gain, and on the quiet machine above the ranges overlap.

What is left is 250 µs for six passes through a router. Each finds its caches cold, so the profile is flat, and half of it is the kernel's. The target allows 80.
To skip the check for a restored snapshot gained 7 µs on one core, and that check must come before any nonce is used. A thread that spins would stay warm, at the price of a core for an idle router; that was not built.

## What a 100 Gbit/s port would need

Arithmetic only, from the first version's costs in [digest.md](digest.md) and [forwarding.md](forwarding.md). Nothing here was
built.

With IMIX (340 bytes, plus 40 of ours and 38 of Ethernet) a port carries **30 million packets a second**. With 64-byte
packets it is 88 million.

| | at IMIX | why |
|---|---|---|
| Cores, as the code stands | about 20 | one core forwards 1.5 million a second in large datagrams |
| Hashing | 3 passes over 12 GB/s: two link tags and one fingerprint | about 1.5 cores with VAES; a 100G MACsec engine does the same GHASH |
| Packet log | 480 MB/s, and 4 GB in all | 16 bytes a packet, for 8.5 s. Written in order and almost never read |
| Searching it for one trace | 480 MB, about 50 ms | a second's page is scanned whole |
| Ingress tallies | 240 MB/s; 120 MB held on busy routes | 8 bytes a packet until its report, about 0.5 s |
| Repair buffer | 12.5 MB for each ms of round trip | 250 MB on a 20 ms link; 7.5 GB to ride out the full 0.6 s |
| Queue | 1 GB | 80 ms, as much as a deep-buffer router has |
| State for flows | none | state follows routes: a few hundred bytes each, at the two ends |
| Reports, traces, verdicts | no more than now | one route sends at most four reports a second |

Three limits in `limits.h` and `packet_log.cc` would have to grow: the repair window (32 MB), its 16,384 datagrams, and the
4 million entries of a log page.

**Hardware or a NIC** would take the link's tag and numbering (MACsec has both), the fingerprint, the append to the log,
and the queue. **XDP** could do the stamp's check, the next-hop lookup and the append, but eBPF has no carry-less
multiply, so the hash would have to come from the NIC or a kernel function. The log would need splitting by the first
bits of the fingerprint, so that a trace reads a thousandth of it.

**Repair is the part that does not fit.** Holding every packet for a round trip is cheap within a site and dear across a
continent. Long links would lean on forward error correction instead, and keep only numbering and receipts: blame needs
the receipts, and repair only makes "the wire lost it" rare.

Everything signed stays in software. It runs when a tally fails to balance, not for each packet.
