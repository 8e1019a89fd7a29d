# The packet's path as a pipeline, and what grows after an attack

## The problem

Harrowgate as 640 processes took 27 cores at rest and 30 after the attacks, and shed a fifth of its load. The aim is 16 and 20, so a packet and hop had to cost
35 to 50% less. **That is missed:** on a cut of 64 processes these changes save 13% at rest, and what they save after the attacks has not been timed by itself.

**Steps 4 and 5, and the log's part of step 1, were then taken out,** which gives back one or two of those points (not timed).
Tags and the log, on which blame rests, [use only libraries' primitives](packet-pipeline-hashes.patch); our short hash stays in the two tables of routes.
And [every summary is signed](packet-pipeline-signatures.patch): that is the method, and a rule for large meshes alone is one that few tests reach.

## What memory costs

One core of an EPYC (family 26) in a busy virtual machine, on 1 GB at random. One run each.

| ns | small pages | huge pages |
|---|---|---|
| a load that waits for the last | 350 | 255 |
| the same within one page | 160 | 155 |
| each of 16 loads side by side | 27 | 20 |

So one miss that a packet waits for is a tenth of its 2,000 ns, and ten at once cost no more.

## How we measured

Eight others used the machine, and whole runs differed by a quarter. So two builds were **dealt out among the routers of one run** of `bench/costs.py --sites 4`
on three cores, and then swapped. Two such pairs of the same builds differed by 1%. That cut has 32 egresses and a fifth of the segments, so it shows too little of the misses.
For those we profiled **the whole map in the simulator**, with `batch_ms: 20` and `datagram_bytes: 9000`. It took 2,340 ns for a packet and hop, with its cold start.
Each sample was laid to the instruction before it, which shows the load that waited.

## Each step

| step | change | share of the profile before | gain on the cut at rest |
|---|---|---|---|
| 1 | **A pipeline.** A customer's packet goes through six steps, and a neighbour's through four. Each runs three packets ahead of the next, and asks for one more link of each chain of loads | 9% in steering, runs, keys and prefixes | **9.9%** together: 6% at core routers, 13% at edges. The whole map in the simulator: 12%, once |
| | Prefixes are compared by words. `memcmp` waited for bytes that had just been written | 2.1% | |
| | Runs are found by a hash of the route, and keep their packets in a ring | 0.8%, and the allocator | |
| | The log has one page a second for all neighbours. Only a search sorts it | 2.7%, and the allocator | |
| | Hashes that never leave the router are NH and multiply-shift, not SipHash | 2.5% | |
| | Onward loads are posted 8,192 at a time | 1.2% | |
| 2 | Waiting frames lie side by side in blocks, with no node or buffer of their own | 3.6% of the whole map | **2.6%** together |
| | Protected and expedited packets are counted on slates, and floors are cached | about 3% there | |
| | Certified links are cached for new routes, and the cleared routes grow as needed | 7.5% there, in a cold start | |
| 3 | A priced search knows the least that a link can cost, and skips those that cannot win | 6.6% after the attacks | **0.7%** with the next row, which is within the noise. They aim at the time after the attacks |
| | The agenda is arrays, so a tick fetches its segments ahead. A run that is owed no report is not read | 3.7% and 1.1% then | |
| 4 | From 256 routers on, only summaries that can be evidence are signed | 3.6% then, and half of that goes | |
| 5 | GHASH on 256-bit registers, where there is no AVX-512. The log uses NH up to 768 bytes | 13 to 14% of 640 processes on family 25 | none on family 26 |

All together, with other work of the same hour: 13.1%. Steps 1 to 3 left the records of eight simulations identical: a cut of Harrowgate with its attacks, first-drop,
colluding-rewrite, expire, hog, erase-alter, impostor and many-routes. (For step 3, six were compared with step 4 in force for all meshes, and two without.) Step 5 was not compared.

After step 2, 640 processes on family 25 took 1.21 times the first version's CPU for a packet and hop at rest, and 1.30 after the attacks. Before, it was 1.28 and 1.51.

**One entry for each route was again not built.** By the instructions that Valgrind counts, it would save about 4%, and put one more load before all the others.
Nor were exchanges merged, or reports made fewer.

## Hashes

Nanoseconds with warm caches, on family 26 in one sitting. The library was told to use each set of instructions.

| bytes | 76 | 588 | 1,512 | 8,000 |
|---|---|---|---|---|
| intel-ipsec-mb 1.3's GHASH, AVX2 | 41 | 200 | 490 | 2,492 |
| ours, AVX2 and VPCLMULQDQ | 30 | 101 | 241 | 1,255 |
| the library's, AVX-512 | 23 | 47 | 101 | 467 |
| [NH and multiply-shift](../../src/core/crypto/short_hash.h), no vectors | 10 | 53 | 144 | 749 |

Both are our own code for published functions.
The GHASH has the standard's values, and a test compares it with the standard's algorithm, bit by bit. It was in use only on processors such as family 25, where this page timed nothing.

The log needs no pseudorandom function. Its fingerprints are only compared, so all that an attacker can learn is that two have collided.
Two stamps do with a chance of about 2^-63, and two packets of one stamp with 2^-56, as before. The cleared routes and the runs have keys of their own, since timing may show a little of where a table puts a route.
NH would be quicker on links too, but its collisions, at 2^-64, are likelier than a guess at a tag.

## Signatures

A tag shows the other end who wrote a summary, and a signature is checked only for an accusation. The end that answers holds the signed opening and its own counts. If they contradict each other,
it signs and accuses. If not, the end that opened finds no contradiction either, and a signature would never be read. A faulty end could always send a false one. A repeated opening is no evidence.

Two things are left as they are only because the simulator charges time for a signature and for each byte, so that a change redraws the scenarios that are near their limits:
small meshes still sign all, and the 64 bytes are sent as zeros. Leaving them out would save about 5% of Harrowgate's control traffic.
With the rule in force for all meshes, the 32 hostile tests of summaries passed, and `honest-storm` and `rolling-upgrade` held on three seeds each.
But `long-flows` failed: seed 112 had 0.52% of control traffic, against a limit of 0.5, and 0.35 with all signed. We did not trace why. Later changes, without the rule, moved that seed to 0.40, so it is sensitive to the draw.

## What grows after the attacks

The whole map in the simulator, seed 8, around second 42, before step 3. That seed loses hubs: 6.3% of all packets were lost in queues with no shortage of CPU, 272 routers were `congested`, and a router held 1,256 segments, against 225 at second 8.

| share of CPU | |
|---|---|
| 14.5% | exchanges and accounts: signatures 3.6, ticks 3.7, and much of the rest Protocol Buffers and its allocations |
| 7.5% | steering, nearly all of it priced searches |
| 3.1% | choosing frames to drop, and noting them |
| 2.9% | admissions, and the book of harm |

So on that seed the limit of 0.4% lost in queues is missed for want of capacity, whatever the CPU.

## What failed

- **[Steps in groups of six](packet-pipeline-groups.patch).** A prefetch that misses the TLB still stalls, so we expected several in a row to overlap better. Two pairs of runs gave 0 and 1%.
- **One buffer for a link's waiting frames,** copied when it is full. By calculation that would stall a full link of 10 Gbit/s for 20 ms and more, so it was never run.
- **Room to spare in a segment's entries** took a segment to 3,200 bytes, where a test allows 3,000.
- **`std::ranges::copy` goes byte by byte in GCC 12.** In the new blocks it took 2.5% of 640 processes, and the 2.6% of step 2 was measured with it.

## What is left

On the cut, at rest: the kernel 23%, the lab's own customers and wires 5%, GHASH and encryption 8%, and no function of ours over 2%.
A hop takes some 3,500 instructions outside the kernel and cryptography. Every link is polled in every turn, and a report costs several allocations.

## Edited tests

`slates_test.cc` names a slate's field `heading`, which was `interval`. It demands what it did.

`test_work.py` allows 12,300 instructions for a packet and hop, where it allowed 13,000, and 55 of them in the allocator, where it allowed 272. Over a third of the first lie in libraries without symbols, such as the ciphers,
and much of the second fell because the simulator now uses mimalloc. Valgrind now follows `tally` into `tally-lab`, without which it counted nothing.

**A second reader** finds the first unchanged in what it demands, and both limits of the second lower.
