# Which hash reads a packet

[A later page](vector-hashes.md) replaces the rows for the log and the tags, and the rule of libraries only.

## The problem

On an EPYC of family 25, GHASH took 18.7% of the CPU of Harrowgate's 640 processes: 510 ns for a packet and hop, where a Xeon with AVX-512 takes 230.
A hop reads each byte three times (for the tags of two links, and for the log), and once more for each segment whose sample holds the packet.
[Our own GHASH on 256-bit registers](packet-pipeline.md#hashes) halved that, but we keep to libraries. So which of Debian 12's is quicker there?

## The candidates

Nanoseconds for one call, with warm caches, by [this program](hashes-timing.patch). On family 25 all 32 cores ran it at once; one run each, and repeats differed by up to a half.

| bytes | family 25: 76 | 588 | 8,000 | Xeon with AVX-512: 76 | 588 | 8,000 | key, bytes |
|---|---|---|---|---|---|---|---|
| intel-ipsec-mb's GHASH | 48 | 228 | 2,738 | 27 | 38 | 322 | 128 and 768 |
| OpenSSL's GHASH | 74 | 207 | 1,703 | 76 | 138 | 1,000 | |
| Nettle's UMAC-64 | 89 | 229 | 1,298 | 127 | 254 | 1,569 | 2,520 |
| UMAC-96 | 113 | 218 | 1,714 | 162 | 302 | 2,388 | |
| Crypto++'s VMAC-64 | 88 | 213 | 1,981 | 102 | 181 | 1,671 | |
| SipHash-2-4 | 55 | 252 | 3,275 | 65 | 389 | 5,046 | 16 |
| HighwayHash-64 | 38 | 78 | 683 | 41 | 105 | 993 | 32 |

Alone on family 25, GHASH took either 1,370 or 2,450 ns for 8,000 bytes, and changed between the two within a run. We infer that carry-less multiplication halves its speed whenever the core's other thread is awake.
So a timing on one quiet core flatters it by half.

## The decision

HighwayHash is a keyed function by Alakuijala, Cox and Wassenberg, made to stand in for SipHash. It has no proof, as GHASH has, and less study than SipHash; and its library is finished and no longer changes.
So it is used only where an attacker pays for each try, and gains little by a success.

| use | hash | why that is enough |
|---|---|---|
| a summary's fingerprints | HighwayHash, on every processor | A collision blames nobody: it hides one altered packet from one summary, whose sums have only 32 bits, and the egress still refuses it. The key fits in a slate, so nothing more is fetched |
| which packets are in a sample | SipHash, as before | It is four short calls for an interval |
| the log | HighwayHash, but GHASH with AVX-512 | Neither the key nor any output leaves the router. A collision could blame a correct router, but each try that fails is an altered packet, which names its author |
| a link's tags | GHASH and SipHash, as before | Anyone on the wire may try without end and for free. This is 9.5% of the CPU on family 25, and the largest cost that is left |

OpenSSL's GHASH would save about a quarter of the last row. It was not built: it has no call that gives the bare hash, and its state cannot be shared by threads.

**A mistake that this found.** Keys were fetched ahead by their layout for AVX-512. Without it that fetched up to twelve lines which nobody reads, and seldom the two that are read.

The simulator's events and counts stayed identical on first-drop, erase-alter and colluding-rewrite. Only the sums in evidence differ.

## Beside it

A loop that fetched every line of a range ran once more or less by the range's alignment, and Valgrind counted about four mispredicted branches a hop in such loops.
Its count now follows from the length alone. Two builds dealt out among the routers of a cut, and then swapped, differed by 0.85%, which is within that method's noise.

## A second reader

Evidence is checked by comparing sums, and never by making them, so old evidence is untouched: `test_upgrades.py` passes on the stores and files of all four older versions.
But the protocol's number stayed 7. By reading, two correct routers built before and after this change would sum alike packets differently, and accuse their segment. No release speaks the earlier 7; builds from before 55976d29 must all be stopped together.
