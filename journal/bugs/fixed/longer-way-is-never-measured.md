# longer-way-is-never-measured: a quiet link that became longer sent each packet 15 to 30 times

**State:** fixed.

**How it showed.** A tester moved links with 2 packets a second from 3 to 110 ms, as a carrier may. After 30 s `tally show neighbors` still gave a round trip of 7 ms, and 30 kbit/s of traffic made 540 on the wire.

**Cause.** That of [satellite-link-flaps](satellite-link-flaps.md): every datagram was repaired before its receipt came, and a repaired one was never measured.

**Fix.** The same. The round trip is right after three receipts, once the time stamps have shown the longer way too.

**Test.** `AQuietLinkThatMovesToALongerWay.IsMeasuredAnewAndThenRepairsNothing`.

**Cost.** None beyond that fix's. The few datagrams before the new figure are still repaired many times.
