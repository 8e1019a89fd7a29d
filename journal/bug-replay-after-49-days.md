# replay-after-49-days: a packet that was replayed when its stamp came round was delivered

**State:** fixed.

**How it showed.** Ten packets are taped, and played 2^32 ms later. All ten were delivered.

**Cause.** A stamp holds 32 bits of the time, and the packets' key was derived from those, so it came round too.

**Fix.** The key is derived from the whole time. Each end takes the one nearest its own clock.

**Test.** `ATapedPacket.IsNotDeliveredAgainWhenItsStampComesRound` fails without the fix.

**Cost.** The protocol's version is now 4. Routers of version 3 are refused at the handshake, so all must be restarted together. Ledgers and evidence are unchanged.
