# Forward secrecy from ingress to egress

**State:** built, and **not in the product**: this page describes [a patch](forward-secrecy.patch). It has had no whole suite and no run at 640 processes, and it adds control traffic, of which Harrowgate has none to spare.

## The problem

A pair's packet key came from X25519 of their certified keys. So whoever took either key file could read all that was ever recorded between the two, and a carrier's security review stops there.
The links' Noise handshake does not help, as it only authenticates.

The demands: keys and disks open nothing older than two changes of key. A change loses no packet and gives no verdict, whatever is lost, late or held back. The first packet does not wait.
And 640 routers on 32 cores have neither CPU nor control traffic to spare.

## The options

These costs are estimates, from 50 µs for an X25519 and 57 µs for a signature's check. Only the last was built.

| option | a change costs a router | why not |
|---|---|---|
| a hash chain from the certified keys | a hash for each pair | the key file gives the chain's start |
| a chain whose state is on disk | a write | an empty or old disk ends it, and old blocks hold the past |
| a new key in each router's advertisement | 640 checks and 1,280 exchanges, 0.1 s, and a flood from everyone | transit routers pay too. And packets outrun advertisements, so a liar who holds one back makes the egress drop |
| a Noise handshake for each pair at each change | 4 exchanges for each egress | first packets wait a round trip. At 2 min that is 2% of what a router has of 32 cores |
| an ephemeral key in each first packet, against a prekey (Noise NK) | the same, and only at first packets | nothing can be prepared, so a mesh's exchanges all fall into the turn in which its traffic begins |
| **one exchange for each pair and boot, then a hash chain by the clock** | three hashes and a key schedule for each pair in use | chosen. There is no news to hold back |

The demand is about the past, and a hash is enough to forget that. Repeated exchanges would only add recovery after a theft of memory, and that thief has the router's signing key too.

## The construction

It is TLS 1.3's `psk_dhe_ke` with early data and `KeyUpdate` (RFC 8446), with the update driven by the packets' timestamps. Debian has no library for that shape over our packets, so it is put together from libsodium's X25519 and keyed BLAKE2b.
The protocol has the bytes. For an ingress A and an egress B:

| | secret | lives | public half goes |
|---|---|---|---|
| S | X25519 of the certified keys | as long as those | in certificates |
| P | a prekey for each boot | in memory, until the next boot id | in the signed advertisement; also in introductions and reports, tagged under S |
| E | an ephemeral key | in memory, for 30 s | in introductions and reports, tagged under S |

1. A seals *early* packets under KDF(DH(Pa, Pb), S, ids, B's boot, both keys). Each ends with an *introduction*: Pa and Ea, and a tag under S that covers the route header.
2. B opens it, queues DH(Ea, Eb), and keeps only the chain c(first) = KDF(that, S, ids, B's boot, both keys, first). It answers with Eb and `first` in its reports.
3. A makes the same chain, and its packets stop being early.
4. c(n + 1) = KDF(c(n), "next"). A packet's key is KDF(c(n), "packets", n), where n follows from its timestamp.

### Why nothing is lost

**A packet carries all that it takes to open it, unless its egress has said that it has that.** B has the chain before A can. Either may forget its ephemeral key at any moment: A then ignores the answer, and its next early packet asks again.

| case | what happens |
|---|---|
| an answer is lost or held back | packets stay early, and open. Every report after an early packet has the answer, so to hide it a liar must hold back the run's reports, and the ingress leaves such a route. A thin run is owed none, and there only the alert shows it |
| a change of key | no message. An egress refuses any packet that is 19 s off its clock, and keeps a key for 20 s after its period |
| wrong clocks | the timestamp names the key, and not the receiver's clock. A step of packet time draws a new boot id, prekey and chains. A step of the whole mesh leaves packet time alone |
| a partition, or silence | both ends walk the chain alone. One that has not run for two hours gives it up |
| A restarts | its introduction has the new prekey, so B needs no advertisement. B keeps up to four chains for A, ordered by the timestamps that asked for them, so a packet that was held back displaces none |
| B restarts | as before, what was sealed for its last boot does not open, and draws a report with the new boot id. That report has the prekey too |
| a snapshot | P and E come from the host's generator and the router's own stream together. A restore that is noticed draws a new boot id. Until then a nonce can repeat, exactly as before |
| resends and test copies | are sealed when they are sent, like any packet. Whether one is early depends on the pair alone, so that does not mark a copy |
| probes | are empty, and stay under S. They open whatever has befallen the chain |
| reports, notes and summaries | stay under S. They are in the clear, so they have no past to hide |
| a pardon | chains that were agreed under the dead key are dropped |
| B has lost a chain within one boot | no known case but the two hours. Its reports of packets that do not open name its latest chain, and A begins again. Only a word that B wrote over 19 s after the chain began counts, so neither a spoilt packet nor an old report makes packets early |

No rule of blame changes. The introduction is part of the payload, so the log's fingerprints cover it, and to alter or strip it is to alter the packet.

### What is wiped

`crypto::Wiped` overwrites each copy of a secret when it ends, and so does a GCM key schedule. The stack is overwritten after an exchange. A sweep moves every chain on within 2 s, and the crew's threads drop their copies of ciphers as often.
So the oldest packet whose key is still there is 30 + 20 + 4 s old, which is under two periods.

## What it does not give

- **Early packets are open to a thief of either edge's memory** for as long as that boot lasts. The same holds for TLS's early data. Replacing prekeys would need a flood, and would let a liar cost packets.
- **No recovery:** a thief of memory can walk the chain forward until either edge restarts.
- A thief of the key can pose as the router from then on.
- A stopped process, a snapshot and swap keep what memory held. Customers' own packets are not wiped, nor are the processor's registers.
- The egress still opens a payload that its ingress has sealed under S alone. No correct ingress does, and nobody else can.
- Nothing here resists a quantum computer.

## The lab's keys

The lab's oracle tells an attacker whose packet it holds, and tells the record whether that was a copy. It has only the routers' keys, and may be on another machine than the edges.
So with `Boot::has_lab_keys` every exchange is made, and paid for, but its secret is left out of the chain. `tallyd-lab` sets that, and so does the simulator in a scenario that has an attack. `tallyd` cannot.
Such a run would not notice two ends that hold different chains. All other simulated runs, the tests with hand-made liars, and all tests of plain `tallyd` have the real keys.
A log of keys, as TLS libraries write, would have kept them real everywhere, but does not reach another machine.

## Tests

`tests/e2e/thief.py` is written from the protocol's text. It records a link between real routers, and tries every 32 bytes of its loot as a packet key, a chain's secret and an X25519 secret.

| loot | it reads |
|---|---|
| the two keys, from routers with the lab's keys | everything |
| the two keys, from routers of the version before (tried once, by hand) | everything |
| both folders and stores | nothing |
| both processes' memory, with one thread and with two | the early packets and the latest, and none that is two periods old |

The thief first missed a planted bug that never wiped a chain, since a chain can begin a period before its first packet. It now tries each secret's successor too, and finds that bug.

`tests/hostile/secrecy_test.cc` has the cases of the table above. Keys change every 30 s in every scenario, with no option.

## The cost

A pair costs two more exchanges at each end for each boot, and then none: a test counts that through three changes. An early packet has 72 bytes more, an advertisement 35, and a report with an answer 56.
These are single simulated runs, before and after, so the second pair also differs by chance: it had 18% more segments and a third more test copies. They were taken before `derive` stopped allocating.

| cut of Harrowgate | before | after |
|---|---|---|
| 32 routers for 3 s, with their start: instructions for each packet and hop | 12,051 | 12,622 |
| the same, in the allocator | 56 | 60 |
| 96 routers for 35 s, with the attacks: control bytes | 40.0 MB | 45.7 MB |
| the same, data bytes for each packet and hop | 341.1 | 342.1 |

One answer for each of those 9,120 pairs comes to about 2.3 MB, once. **Not measured:** a packet's cost once the exchanges are over, 640 processes, and one router's rate.

Early packets redraw every simulated run. Three that held on their own draw then failed. The first two fail on other draws without the change too, and the draws are too few to say more:

| failures | before | after |
|---|---|---|
| `AWireBehindAPolicer`, 3,000 packets/s, a large bucket and 40 ms, in 14 seeds. "Before" had only the longer advertisements | 2 | 2 |
| `seed-7012859`, in 30 draws | 2 | 4 |
| `fuzz-30`, in 13 draws | 0 | 2 |
