# A standard handshake

**The problem.** The first version hashed two nonces with the secret of the two static keys. The same key signed and exchanged, and a
session's keys never changed. So whoever later stole one router's key could derive every past session's keys, and no outside
analysis applied. A link that would not come up showed only `down`, whether the cause was a firewall or a wrong operator key.

These options were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| Noise IK with a timestamp, as WireGuard | A replayed first message is refused because its timestamp is not the latest. Our routers may boot with a wrong clock and an empty disk, and need the link in order to learn the time |
| Noise KK or XX, opened on a third message | The responder must keep a half-open handshake, and each replayed first message costs it five key exchanges and pushes out the real one |
| DTLS from OpenSSL | Its timers and randomness are its own, so simulations would not repeat |
| **Noise KK behind cookies** | Chosen. Half a round trip more than before when the lower id begins; the same otherwise |

The old nonces became the cookies, so the old tests against replay and outsiders apply unchanged. Debian has no Noise library for
C or C++. Ours is one pattern in 80 lines over libsodium, and matches flynn/noise's four vectors for it byte for byte.

**Renewal** must not end the session, since that gives up packets in flight and counts as a link failure. A flag "this is a
renewal" would go wrong when one end has just restarted. Instead each end names its open session inside its Noise message, and both draw
the same conclusion from the same two values. In the test, ten minutes in which half of all greetings are lost cost no datagram.

**Cost.** Four key exchanges and one new key at each end, every 2 minutes, where there was one exchange for each boot.

**A trap.** The core's only randomness was a seed and a counter, so a copy of a router's memory would have given all its past
ephemeral keys, and Noise no forward secrecy. The generator now replaces its state at each draw. Freed memory is not wiped.

**What it does not give.** Links are authenticated, not encrypted. Customers' packets are protected from ingress to egress, under
a secret of the two static keys, which has no forward secrecy.

**Why a link is down** is told from the last datagram in the neighbour's name. Anyone can send one, so it is a hint, decides nothing, and
is logged at most once in 3 s.
