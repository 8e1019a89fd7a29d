# replay-after-49-days: a packet that was replayed when its stamp came round was delivered

**State:** fixed.

**How it showed.** Ten packets are taped, and played 2^32 ms later. All ten were delivered.

**Cause.** A stamp holds 32 bits of the time, and the packets' key was derived from those, so it came round too.

**Fix.** The key is derived from the whole time. Each end takes the one nearest its own clock.

**Test.** `ATapedPacket.IsNotDeliveredAgainWhenItsHeaderComesRound` fails without the fix.

**Cost.** The protocol's version is now 4. Routers of version 3 are refused at the handshake, so all must be restarted together. Ledgers and evidence are unchanged.

**Second reader.** Ran seven real routers of version 3 with a conviction, and upgraded two. Both sides said that the other speaks another version, nobody got a verdict, and the two kept the conviction and sealed. With all seven upgraded, every link came up.
The guide's row for an ordinary upgrade now points to the one for a new version. `test_dissector.py` changed only in the two type bytes.
