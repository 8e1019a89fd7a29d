# The digest: a private fingerprint is enough

Every router fingerprints every packet, so this is the one cost of auditing that grows with the bytes. The first plan
was SHA-256, as routers were to compare digests with each other. Nanoseconds for a packet, from `scripts/bench digest`
([table](../runs/earlier-results/digest.md)), on a Xeon with SHA and carry-less multiply instructions:

| | 64 bytes | 400 | 1,400 |
|---|---|---|---|
| SHA-256, OpenSSL | 91 | 284 | 913 |
| SHA-256, libsodium | 427 | 1,345 | 4,470 |
| BLAKE2b, libsodium | 169 | 565 | 1,619 |
| SipHash-2-4, libsodium | 48 | 193 | 606 |
| GHASH, intel-ipsec-mb: both of the log's fingerprints | 37 | 40 | 62 |
| the seal: GHASH, then SipHash of the result | 61 | 67 | 89 |

Since then the fingerprints [pass through SipHash](bounds.md#the-log), and [AES-GCM](packets.md) has replaced the seal.

## Why GHASH is safe here

A hash must resist collisions when the attacker can compute it. No router ever shows a fingerprint: a trace carries the
stamp or the whole packet, and each router looks it up in its own [log](../../src/core/dataplane/count/packet_log.h), under a key drawn at
boot that never leaves it. Against someone who knows neither the key nor any output, a universal hash is enough. For two
different inputs, the difference of their GHASH values is a polynomial in the key, with at most one root for each
16-byte block.

The log keeps 64 bits for the stamp, so one question against a second's 100,000 entries meets a false match about once
in 10^14. A statement reveals only that there was none. The seal is the one value that does travel, so it goes through
SipHash first. SHA-256 remains for what is signed: the subject of a trace.

## What surprised us

- Two GHASH calls cost nearly the same for 64 bytes as for 400: the call is the cost, not the bytes.
- Each call into intel-ipsec-mb 1.3 writes to one global error word. With seven busy routers as threads of one process,
  GHASH took 34% of a router's time; as processes, 5%. `tallyd` has one such thread, but the simulator has many.
