# pace-overshoots: a measured wire that stayed full still became `lossy`

**State:** fixed.

**How it showed.** A tester sent 12 or 20 Mbit/s of UDP between real routers, over an uncertified wire of 10 with a buffer of 25 to 100 ms. It was `lossy` within 35 s, in five runs of five. With a certified capacity it was not.

**Cause.** The growth of the [pace](bug-uncertified-link.md) began to double just as it regained the wire's rate. A queue shows some rounds late, so every second the pace reached 180% of the wire, which then lost over 2%.

**Fix.** Growth stays gentle for 14 calm rounds, not 7. In return only a cut begins that count anew, so that jitter does not hold the pace down.

**Test.** `Pace.TriesForMoreWithoutOverflowingTheWire` fails without the fix. The tester's runs now give only `congested`.

**Cost.** A wire that has room again is found so seven rounds later: 0.8 s at a round trip of 60 ms.

**Second reader.** None yet.
