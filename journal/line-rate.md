# What a 100 Gbit/s port would need

Arithmetic only, from the measured costs in [digest.md](digest.md) and [forwarding.md](forwarding.md). Nothing here was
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
