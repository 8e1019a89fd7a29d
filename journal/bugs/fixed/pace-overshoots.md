# pace-overshoots: a measured wire that stayed full still became `lossy`

**State:** fixed.

**How it showed.** A tester sent 12 or 20 Mbit/s of UDP between real routers, over an uncertified wire of 10 with a buffer of 25 to 100 ms. It was `lossy` within 35 s, in five runs of five. With a certified capacity it was not.

**Cause.** The growth of the [pace](../open/uncertified-link.md) began to double just as it regained the wire's rate. A queue shows some rounds late, so every second the pace reached 180% of the wire, which then lost over 2%.

**Fix.** Growth stays gentle for 14 calm rounds, not 7. In return only a cut begins that count anew, so that jitter does not hold the pace down.

**Test.** `Pace.TriesForMoreWithoutOverflowingTheWire` fails without the fix. The tester's runs now give only `congested`.

**Cost.** A wire that has room again is found so seven rounds later: 0.8 s at a round trip of 60 ms.

**Second reader.** A tester offered 4 to 22 Mbit/s of UDP for 70 s, between real routers, to an uncertified wire of 4 with a buffer of 50 ms to 2 s. All six runs gave only `congested`, and the wire itself dropped under 1%.
At 22 Mbit/s into the buffer of 2 s, what was sent in the first 3.8 s was all lost.
