# Fingerprinting a packet

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `bench/digest.py`, on one core of an Intel(R) Xeon(R) Processor: nanoseconds for a packet in the cache and its 34-byte header, the median of 7.

| hash | 64 bytes | 400 bytes | 1400 bytes |
| --- | --- | --- | --- |
| blake2b libsodium | 169 | 565 | 1619 |
| ghash both fingerprints | 37 | 40 | 62 |
| seal ghash then siphash | 61 | 67 | 89 |
| sha256 libsodium | 427 | 1345 | 4470 |
| sha256 openssl | 91 | 284 | 913 |
| siphash libsodium | 48 | 193 | 606 |
