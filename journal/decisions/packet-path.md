# The packet's path: batches, slates and fingerprints

## The problem

Harrowgate as 640 processes cost about 2,900 ns for a packet and hop, and 16 cores allow 1,250. The aim for all that lies between
two links was 300 ns. **It is missed by far:** that part fell from about 1,100 ns to about 950.

Twenty routers share a core, so each turn begins with cold caches. In the first profile SipHash took 5.6% of all CPU, the census
and its keys about 8%, and the route filter 3%. Little of the last two was arithmetic. From a packet to its count lay a hash
table, a segment, its entries, their shares and their fingerprints, and each load waited for the last.

## What was built

| change | records |
|---|---|
| **Slates.** An ordinary packet that is on time is counted in 128 bytes whose place follows from its stamp. They are posted to the entries at each tick of the accounts, and when an interval closes. Other packets go to the entry, as before | identical |
| **Batches of 16.** A datagram's frames are parsed first, and what they will need is fetched ahead. Customers' packets of one instant wait inside the forwarder, so TUN, the lab and the simulator gain without a new interface | identical |
| **Cleared routes** have eight ways to a cache line. New blame makes a router forget only the routes over that router or link, and about 2% of the others | identical |
| **Fingerprints for summaries** of packets over 128 bytes are GHASH and then SipHash | other sums |

The first three were compared on first-drop, colluding-rewrite, expire, hog, many-routes, erase-alter and rolling-upgrade. All files but the
two reports, which hold CPU and memory, were the same. The simulator gained nothing (120 s of CPU before, 124 after, once).

**One entry for each route was not built.** Each ingress sends to all 320 egresses, so most routes see less than one packet in a turn.
Their entry would be one more miss, which all the others would wait for, and a hub would hold tens of thousands. A slate is shared by all
the routes of its segment. That is an argument: the two designs were not timed against each other.

## What it gains

Cores at rest, of 640 processes on 32 cores. One run each, 20 minutes apart, both short of CPU and at 17,200 packets/s a router.
The run without these changes had later work on the links, and the run with them also had [the new allocator](working-memory.md).

| | without | with |
|---|---|---|
| counting for segments | 3.85 | 1.89 |
| encryption | 1.29 | 0.66 |
| SipHash | 2.38 | 1.41 |
| GHASH, the links' included | 1.37 | 2.68 |
| parsing and forwarding | 2.93 | 2.85 |
| the packet log | 0.53 | 0.73 |
| tallies and reports | 1.44 | 1.47 |
| these together | 13.8 | 11.7 |
| the whole router | 28.5 | 28.0 |

The fetching ahead was also timed by itself, once, on a cut of 80 routers on four cores. Each turn left out one part, drawn at random, and its CPU was
counted for that part. A control that left out nothing differed by 0.02%.

| left out | CPU |
|---|---|
| all of it for customers' packets | +0.8% |
| all of it for a datagram's frames, but for the cleared routes | -0.3% |
| *not landed:* the end of a run's pending packets | +0.2% |
| *not landed:* the onward loads | -0.4% |
| *not landed:* the GHASH keys of sampled packets | -0.55% |

So on that cut only the ingress gains, and the last three [stay a patch](packet-path-more-lookahead.patch). The cut has an eighth of the routers, and so
warmer tables. Whether fetching ahead for frames pays at 640 is not known: time that, and delete it if it does not.

## Wrong guesses

- **That GHASH would save most of SipHash's time.** With warm caches it takes 32 ns for 610 bytes, against 218. But each far end has 768 bytes of
  key, where SipHash has 16, and they are cold. At 640 it cost more than it saved.
- **That a prefetch is nearly free.** The functions that only fetch ahead came to 4% of all CPU.
- **That no slate can outlive its segment.** `Census::oldest` wraps for a clock in the first minute of 1970, and the segment of an open interval was then
  erased. The test of a liar's far time found the crash.

## Why a packet needs more than one pass

A fingerprint is sound only against routers that do not hold its key, for whoever knows a GHASH key can make collisions at will.

- The log's key must be known to nobody else. With it a neighbour could have a correct router state that it took a packet which it never had.
- The key of the segment A B C must be known to C. That of A B C D must not, or C could alter a packet unseen. So A cannot use one pass for both.
- A hash without a key would serve them all, but SHA-256 costs more than five passes of GHASH.

So there is one pass for the log, and one for each segment whose sample holds the packet.

F is SipHash of the GHASH and the length, under two keys that only the ends hold. No GHASH value is ever shown, so a router in between
learns nothing of that key, and two packets of up to 64 KB collide in it with a chance of about 2^-116. Short of that, F is as pseudorandom as SipHash.
An input of 24 bytes is hashed too, so that none can pass for a shortened one. An end can make collisions, but it could already confirm whatever it liked.
Two correct ends compute the same function of the same packets, so nothing here can blame them.

## What is left

- The log's two SipHashes take 1.7% of all CPU, and the route's 0.5%. One AES block each would do.
- The log and the runs keep their packets in deques, which allocate once in 32 packets.
- Protected and expedited packets do not use slates. Reports and the periodic walks were not worked on.
- The landed changes were not timed one by one at 640.

## Edited tests

None. See [working-memory](working-memory.md#edited-tests) for the allocator's.
