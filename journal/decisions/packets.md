# Encrypting packets, and leaving customers 1,400 bytes

The first version sent payloads in the clear, so a transit router could read them and pick its victim. It could also
tell a cross-examination's copies by their repeated bytes. And on 1,500-byte links it left customers 1,309.

## The cipher

AES-128-GCM from intel-ipsec-mb, which the links already use. Nanoseconds for a packet, from `bench_digest` on a busy machine:

| | 64 bytes | 400 | 1,400 |
|---|---|---|---|
| the old authenticator, GHASH then SipHash | 73 | 88 | 140 |
| AES-GCM | 61 | 85 | 171 |
| the log's fingerprints, raw GHASH | 51 | 61 | 110 |
| the same, through SipHash | 58 | 69 | 125 |

So encryption costs about what authentication alone did, and only at the two ends.

**Nonces** were the hard part. The pair's key comes from their certificates, and a router may restart with an empty disk.

| option | why not |
|---|---|
| a counter on disk | an empty or old disk repeats it |
| a random nonce in each packet | 12 more bytes |
| a handshake for each pair of routers | control that grows with the square of the routers, and a wait before the first packet |
| a key for each run | a kilobyte of tables for each, and anyone on the way could make the egress derive them |
| AES-GCM-SIV | in neither of our libraries |
| **run, number and time, under a key for each direction and ten minutes** | chosen: no bytes, and no state |

A nonce repeats only if a restarted router's clock shows the same millisecond again, for the same number, in a run that drew the same
30 random bits. Stamps wrap after 49 days, so a packet that is replayed exactly that much later is delivered. There is no forward
secrecy: whoever steals either router's exchange key can read what was recorded between the two.

**Copies** differ from real packets in one byte of the nonce, which is not sent; the egress tries both. That alone was not enough. A thin
victim's packet was copied three times on each route, with one size and one time. Now a route gets one copy at most, which makes the examination of
a very thin victim up to three times slower.

## The 72 bytes

| | first version | now |
|---|---|---|
| the datagram's header and tag | 23 | 23 |
| its footer | 36, with room for a receipt, four gaps and the time | 7: those ride on datagrams that have room |
| the frame's length | 2 | 2 |
| the stamp without its route | 14 | 12 |
| the route | 80, for 40 routers | 16, for 8 |
| the packet's tag | 8 | 12 |

An 8-byte tag would have fitted ten routers, but GCM is weak with short tags. For longer routes we first meant to answer with ICMP, as
for any small MTU. But routes get longer just when an attacker is being avoided, and a customer whose firewall drops ICMP would then lose
every large packet. Since runs keep their order, it takes 40 lines to send such a packet as two and join them at the egress. The price is
twice the datagrams, for full-sized packets on routes of nine routers or more.

## Hashing once

A transit router still passes over each packet's bytes three times: to check the link's tag, for its log, and for the next link's tag. The
three keys are known to different parties. One pass could serve all three only with a hash that resists collisions in public, and
[SHA-256 costs more](digest.md) than the three together. Summaries hash only a small sample, and need nothing of the log's.
