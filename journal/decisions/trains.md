# Trains, one hash and one socket

Harrowgate's 640 routers sent 958,000 datagrams a second, and the kernel took a quarter of all their CPU. The aim was 6 cores
for the kernel, the links and their hashing together. **It is missed.** In a run of 640 processes that was still short of CPU, at
17,236 packets/s a router, the kernel's sockets took 4.0 cores, the links 1.9, their queues 1.0 and copying 0.7. Part of GHASH's 1.4 comes on top.

All timings here are from four cores of a machine that others kept busy.

## What the datagrams carried

In the simulator, with turns of 20 ms, in the seventh second:

| datagrams a second | | MB/s |
|---|---|---|
| 438,000 | follow another to the same neighbour in the same turn | 3,420 |
| 220,000 | are a turn's first, and have 1,500 bytes or more | 1,319 |
| 212,000 | are a turn's first, and smaller. In the first second 65,000 were: the rest came as routes multiplied | 102 |
| 24,000 | only a receipt | |
| 12,000 | only a hello | |
| 9,000 | only reports | |
| 0 | probes | |

We had guessed that bare receipts and hellos were many. They were 4%, so their timers stay. With fewer routes in use they are
44,000 a second, which we estimate at a quarter of a core.

## The design

[The protocol](../../docs/reference/protocol.md#trains) has the rules. These options were argued, and not built again:

| option | why not |
|---|---|
| pad whole datagrams to one size | 2 to 3% of padding, and still a number and a tag for each |
| let frames straddle ordinary datagrams | it needs no joiner, but still a number and a tag for each 1,472 bytes |
| cut a sealed datagram into anonymous pieces, as the prototype did | anyone can fill the joiner. Attempts do not add up, so 44 pieces never cross a wire that has begun to lose 30%. A late receipt has 64 KB sent again in each poll. And the wire's loss is misjudged by the train's length |

So pieces are named by the parcel's number and carry a ticket, and the tail is a datagram that stands by itself. The meter of wire
loss, the replay window and liveness needed no change.

One hash serves tag and checksum. The prototype kept its key for the whole session, because both ends must get the same checksum
when a datagram is repaired across a renewal. Now a parcel keeps the keys that it was first sent with, which the receiver accepts anyway.
SipHash replaces AES on top of the hash, so a counter that is used twice reveals nothing. [The argument](#why-the-tags-are-sound) needs a second reader.
With AVX2 the library takes 1,850 ns for GHASH of 9,000 bytes and 1,965 for GMAC; with AVX-512, 398 and 415. So one pass halves the cost on both,
but the older code stays over four times slower.

## What each change gains

On 64 of Harrowgate's routers (`bench/costs.py --sites 4`), one run each, in ns for a packet and hop:

| | all | kernel | GHASH | copying |
|---|---|---|---|---|
| before | 2,356 | 623 | 221 | 6 |
| trains and one hash, which were not run apart | 2,246 | 537 | 135 | 72 |
| and one socket, with the lab's offloads on | 2,208 | 525 | 140 | 80 |

That is less than we had guessed. The second datagram to a neighbour had been the cheap one: a turn's first, with cold caches, costs the kernel about 8 µs.

Whole runs vary by more than the rest gain. So a trial build chose a variant at random in each turn, and added up the thread's CPU for each
([the patch](trains-variants.patch)). Two identical variants differed by 0.2 to 0.4%. It misjudges a change that moves work into the next turn, as the size of a read does.

| fetched ahead | all CPU rises without it by |
|---|---|
| the place of a parcel's next frame | 3.9% |
| every link's state, as a turn begins | 2.7% |
| the hash keys | 2.3% |
| a full queue's spare frames | 2.2% |
| a full queue's next frames | 2.1% |

No gain: sending a lone jumbo datagram as a train of one, for the kernel's shared pages (0.8% worse); gathering 96 or 256 KB for one `sendmmsg` in
place of 32 (1.1% and 1.2% worse), so a busy turn makes a few; fetching three times as far ahead in a parcel (1.3% worse). Keeping a frame's lot gained
nothing at rest, and stays because drawing took 0.5% in a profile of 128 routers.

Not built: arrays in place of a full queue's lists, which take 1.4% once they are fetched ahead; and skipping idle links, as polling and fetching all links takes 1.4%.

## One flow, and bad wires

`bench/tcp.py`, alternately, three rounds of 4 s, in Mbit/s:

| | before | after |
|---|---|---|
| fast cables | 2,549; 2,824; 2,988 | 3,852; 3,777; 3,665 |
| the routers' ns for a byte there | 7.9; 7.3; 7.1 | 4.8; 5.0; 5.2 |
| cables without offloads | 994; 1,049; 970 | 1,085; 1,247; 1,117 |
| `offloads: false` | 602; 666; 708 | 683; 672; 646 |
| cables without offloads, one losing 0.1% | 593; 770; 663 | 573; 797; 792 |
| one losing 1% | 524; 254; 686 | 473; 815; 644 |
| idle round trip in ms, both meshes at once | 0.81; 0.65; 0.50 | 0.78; 0.66; 0.59 |

On cables of 100 Mbit/s, trains of four cost 69 and 71 ns a byte against 36 and 32. Full packets make equal datagrams anyway, and each short tail
ends their run in the kernel. So a router that does not batch sends no trains where they would stay under 16 KiB. In three noisier rounds that took
62, 51 and 40 ns, against 65, 81 and 53 with short trains, and 64, 61 and 52 before.

The scenario of `bench/link_repair.py`, with datagrams of 1,472 bytes and turns of 20 ms so that it has trains, on three seeds:

| wire loss, and its burst | delivered before; after | repair bytes before; after |
|---|---|---|
| 0.2%, 1 | 99.906%; 99.911% | 0.23%; 0.74% |
| 0.2%, 5 | 99.915%; 99.916% | 0.23%; 0.46% |
| 0.2%, 20 | 99.904%; 99.902% | 0.22%; 0.33% |
| 1%, 5 | 99.914%; 99.911% | 1.21%; 1.70% |

So a lossy wire costs up to 0.5% more of its bytes. No verdict was false. A dropper of 0.1% or 0.3% that blames the wire lost its victim in all
runs, and was called `lossy` in 5 of 6 before and 4 of 6 after. 120 random scenarios from seed 77000 broke no promise.

## What we got wrong

- The dropper of `promise-check` hooked GMAC, and so did no harm once links stopped using that. No test of the suite shows it.
- A link that failed while giving up a train doubted the whole train's size, which no probe can have. A tester found that it then stayed down.

The window that follows a link's capacity and round trip has not been measured. A link without a certified capacity keeps 32 MiB until it has a pace.

## Edited tests

| test | before | now |
|---|---|---|
| `repair_test.cc`: `BadWire`, the two on receipts for other parcels, and the one on checksums | took checksums from `Checksum` | take them from `SessionTags::seal`, as the router does. Inputs and demands are the same |
| `Gmac.DependsOnTheNonceAndOnEveryByte` | GMAC depends on its nonce and every byte | deleted with `Gmac`. `ALinksTag.DependsOnEveryByteAndOnWhereTheContentEnds` demands that of the new tag, whose header holds the counter |
| `fuzz/session.cc`, `fuzz/datagram.cc` | forged and parsed sealed datagrams | also pieces and tails, and the router sends trains. No demand is gone |
| `test_dissector.py` | captured a lab without offloads | the lab has them on; `capture_for` takes a scenario. No demand has changed |
| `promises/shim.c` | dropped where GMAC had just covered 1,080 to 1,100 bytes | drops where the content is one frame of 1,055 to 1,075 bytes, which is how it already chose what to alter. In the play `stale` both attackers strike and are convicted |

**A second reader** compared each with the test before it. No limit, timing or seed has changed, and no demand of `repair_test.cc` or the fuzzers. The shim strikes the same content, as a datagram had 25 bytes around it; that was read, and not run.
The lab's offloads change what every lab test sends, to what a router sends by default. **One was less strict:** the new tag's test changed 100 bytes where GMAC's changed 2,000, and never asked the receiver.
`ALinksTag.IsRefusedIfAnyByteOfALongDatagramIsChanged` now does both.

That reader found no fault in the argument for [the tags](#why-the-tags-are-sound). It rests on the library's GHASH continuing from a given value, which agreed with a bitwise GHASH on all four instruction sets, for every length up to 1,700 bytes and some up to 65,000.

## Why the tags are sound

[The protocol](../../docs/reference/protocol.md#tags) says how they are made.

- It is a universal hash followed by a pseudorandom function, under keys that are derived apart. GHASH pads content and footer to whole blocks, and
  the lengths fix where they end. So two different datagrams have the same input to SipHash only if GHASH collides, which for at most 4,097 blocks
  has a chance of about 2^-116. A tag's header is never zero, so no digest can pass for a tag, nor a tag for a digest.
- No output of GHASH is revealed, so nobody learns of its key but by a collision. Among the 2^32 datagrams that a key sees at most in its 3 minutes, that
  has a chance below 2^-52. Otherwise a forgery is a guess at 96 bits.
- It needs no nonce. A router that is resumed from a snapshot uses counters again, which would give away a GMAC key.
- A datagram is repaired under the keys that it was first sent with. So both ends compute the same checksum even across a renewal.
- Two keys last for the session, and no content is taken on their word. Whoever stole the checksums' would still need GHASH's to choose a collision.
  Whoever stole the tickets' could spoil trains, as a lossy wire does.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Trains and circuits":**

A sender halves its trains' length for each loss, and adds one datagram for every hundred trains. A train holds the link for at most 0.5 ms plus twice `batch_ms`, the setting for how long a router gathers input before handling it. Without `batch_ms`, trains begin at about 280 Mbit/s.

Each datagram or train takes the circuit that has been given least for its capacity, in turns of 0.1 ms. A train that would hold that circuit for over 10 ms is spread datagram by datagram. A circuit's hold-down is 1 s, and doubles up to 64 s if it fails again within two minutes.
