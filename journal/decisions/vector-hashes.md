# What hashes, copies and the kernel cost a hop

## The problem

At 6ca0de75, Harrowgate's 640 processes took 30 of 32 cores at rest, on an EPYC of family 25. Hashes, encryption and the log took 6.6 of them, the kernel's sockets 6.3, and copying 1.6.
That processor has AVX2, VAES and VPCLMULQDQ, but no AVX-512, and without that intel-ipsec-mb 1.3 keeps to 128-bit registers.

[The earlier rule](hashes.md) was to use libraries only. It is now that the wire keeps AES-GCM and GHASH, and that we write no cipher. A small vector kernel of our own is allowed in two cases:

- It computes a standard function, a library is its fallback, and a test compares the two at every length.
- It is a universal hash with a proven bound, whose key and values never leave the router.

## What each change gains

`bench/costs.py --sites 5 --seconds 15`: 80 routers on four cores of a busy EPYC of family 26, with no compiler profile. The library and glibc were kept off AVX-512.
The four builds ran in turn, three times. Figures are ns for a packet and hop, by perf's symbols. The totals vary by more than the smaller changes gain, so read those from their own column.

| | GHASH | the log's hash, and summaries' | copying | AES-GCM | all |
|---|---|---|---|---|---|
| dcf500b4 | 245; 268; 251 | 242; 237; 251 | 103; 88; 92 | 151; 158; 162 | 2,392; 2,341; 2,372 |
| **GHASH on 256 bits, and NH for the log** | **117; 122; 124** | **106; 102; 104** | 87; 87; 93 | 155; 153; 155 | 2,096; 2,101; 2,156 |
| **and no copy of a train before sending** | 120; 123; 128 | 90; 94; 102 | **71; 80; 68** | 138; 149; 160 | 1,928; 2,118; 2,053 |
| *not taken:* and AES-GCM on 256 bits | 128; 117; 116 | 111; 108; 107 | 77; 81; 80 | **94; 107; 102** | 2,016; 2,088; 2,023 |

So GHASH saves 5.7% of the whole, NH 5.9%, and the copy 0.7%. "Copying" includes the kernel's copy from the sender. Family 25 itself was not timed here.

One call with warm caches, in ns, the best of many rounds. `bench_digest` times the same functions.

| bytes | 76 | 588 | 1,512 | 8,000 |
|---|---|---|---|---|
| the library's GHASH, AVX2 | 40 | 129 | 341 | 1,614 |
| [ours](../../src/core/crypto/ghash.cc) | 30 | 61 | 134 | 676 |
| the library's, AVX-512, which is used where it can be | 24 | 43 | 92 | 411 |
| HighwayHash, the log's until now without AVX-512 | 43 | 111 | 244 | 950 |
| [NH](../../src/core/crypto/private_hash.h), AVX2 | 7 | 25 | 50 | by GHASH |
| NH, portable | 7 | 99 | 229 | by GHASH |

## GHASH

It is bound by carry-less multiplications: 26 for 256 bytes, by Karatsuba's method and one reduction for 16 blocks. A key has four cache lines.
Unlike [the first trial](packet-pipeline.md#hashes), it unrolls whole groups, and adds the hash so far last, so that one group need not wait for the reduction of the one before.

**A trap.** `promise-check` compromises a router by hooking the library's GHASH. Ours would have passed that hook by, on just the processors where it is used.
So the choice follows the library's list of features, and the hook strikes VPCLMULQDQ from it.

## The log's bound

Two fingerprints are only ever compared within one router. Take two inputs that differ.

1. If their lengths are equal, they are shortened alike, and the last block's overlap keeps them different. Take the last block in which they differ.
   One pass of NH on 32-bit words collides with a chance of at most 2^-32 (Black and others, 1999). The second pass uses a block of the key that the first pass's difference does not depend on, so both collide with at most 2^-64.
   Up to 80 bytes, one pass on 64-bit words has the same bound. Beyond 2,048, GHASH has 4,096 blocks over 2^128.
2. Otherwise, or if those 128 bits differ, multiply-shift gets different inputs, since it takes the length too. It is strongly universal, so its two values are independent and uniform.

So two stamps agree with a chance of at most 2^-63, also after the neighbour's number is folded in. Two packets of one stamp, of which the log keeps 56 bits, agree with 2^-56 + 2^-64.
That is less than before with AVX-512, where GHASH was cut short, and it no longer rests on HighwayHash. An attacker learns only whether a try has collided.
Tests compare the vector code with the portable one. They cannot show the bound. [A second reader](../runs/second-reading-speed.md) has checked this argument against the code, and found no fault.

## Sending without a copy

A train's pieces go to `sendmmsg` where they lie, with their headers between them. So does the tail's content, which is half of the commonest train.
The parcel is on loan until the router has its seal, so the loop flushes first and reports then. A crew must report before it sends, or a receipt could come first, so it still copies.
A device that refuses a train gets its datagrams one by one, from the same parts.

## The firewall

Each wire had a rule with a route lookup of its own, and each neighbour a rule for errors about it. They are in sets now.
One core for an egress, and UDP packets of 64 bytes, one run each:

| wires | µs a packet at 20,000 a second: before | after | lost at 60,000 a second: before | after |
|---|---|---|---|---|
| 95 | 45.1 | 16.3 | 63% | none |
| 1 | 16.3 | 15.5 | 6% | none |

One named set for all rules failed: nft 1.0.6 takes the result of `fib` for a string, and will not look it up in a set of device names.
And it lists a set with a wildcard in a form that it cannot load. So a wire whose name ends in `*` is known by its index alone; before, that name matched other devices too.

## The kernel: nothing gained

Shares of the routers' CPU on the same cut, by call graph, after the two hashes:

| | % | |
|---|---|---|
| `sendmmsg` | 11.8 | delivery on loopback 5.4; buffers and the copy 3.4; the route lookup 1.0 |
| `recvmmsg` | 4.8 | the copy 2.3 |
| `epoll_wait`, and setting the timer twice a turn | 2.1 | |
| two empty reads a turn | 0.6 | one is the lab's. The other looks for a restore from a snapshot, which must come before anything else in a turn |
| joining a train's pieces, in the router | 0.7 | |

None of these was built:

- **Connected sockets** could save the lookup, 1.0% at most. But each neighbour would cost a system call and a cold socket of its own, where one call now takes 3.8 messages.
- **Reading frames in their pieces** could save 0.7% at most. A frame across two pieces still needs a copy, and GHASH a stitched block and one more call for each piece. That call costs about what the copy of a 1,450-byte piece does.
- **Merging messages.** Of 13,295, only 4% were a turn's second to one neighbour, and 12% were bare receipts and hellos. The rest are one for each busy link and turn. So fewer messages need fewer busy links, or delay.

Reading two messages at a time, and not eight, should find the buffers warmer. Two runs each gave 2,202 and 1,812 ns against 2,276 and 2,030, but other work took up to a quarter of the cores. That shows nothing, so it stays at eight.

## Designs that were built, and not taken

**[AES-GCM on 256-bit registers](vector-hashes-gcm.patch)** applies to 5e7eee64, and `TALLY_OWN_GCM=1` turns it on. It saves 48 ns a hop on the cut, or 2.3%; the whole has longer routes, so expect less.
Its tags and ciphertexts equalled the library's at every length up to 9,099 bytes. It computes a standard function, with the library as its fallback, but it is a cipher of our own writing.

The other two apply to 6ca0de75, and `TALLY_PROTO` is a sum of their bits. They were measured there, as 640 processes on family 25. Figures are cores at rest, by symbols.

| patch | bit | | before | after | why not |
|---|---|---|---|---|---|
| [AEGIS](vector-hashes-aegis.patch) | 1 | AEGISMAC-128X2 reads a link's content | 2.6 | 0.8 | It changes the wire, Debian 12 has no library for it, and tags would no longer rest on a proof |
| | 4 | AEGIS-128L encrypts packets | 1.15 | 0.43 | the same |
| [held parcels](vector-hashes-held-parcels.patch) | 16 | a parcel under 4,400 bytes waits one turn | 5.9 to 6.9 | 6.1 to 6.4 | It cut messages by 13 to 19%, but the whole took 23.7 and 23.8 cores against 23.9, and thin links gain delay |

The first patch also has a program that times one hop's hashing, for IMIX with warm caches. One digest for each packet, shared by the tags and the log, lost to one bulk pass and a private hash, as most packets are short.

| ns | one thread | 32 threads |
|---|---|---|
| 6ca0de75 | 222 | 354 |
| shared digests, by GHASH | 165 | 1,025, not understood |
| shared digests, by AEGIS | 93 | 117 |
| shared digests, by NH of 64 bits, too weak for a tag | 34 | 56 |
| bulk AEGIS, and NH for the log | 40 | 54 |
| the same without VAES | 70 | 104 |

## An edited test

`test_a_router_starts_and_guards_a_new_wire_beside_many_chains_that_keep_changing` looked for the wire's name in the kernel's list of rules. It now looks in the sets that those rules name as well. Its load and its waits are the same.
