# idle-but-congested: a router that had dropped nothing was `congested` for its neighbour's overflow

**State:** fixed.

**How it showed.** A tester restarted c with a torn disk, and 7 s later its neighbour b, whose link to c was overloaded. c had dropped nothing, and became `congested`.

**Cause.** The upstream end objected to an interval of which neither had counts. Each admitted at the same objection that it could not tell: b because its disk said that it had overflowed, and c because its disk said nothing.

**Fix.** A router that knows of no drops waits one objection longer. By then the other has admitted them, and no objection comes. At first it admitted nothing, which a second reader undid: see [lost-disk-unstable](lost-disk-unstable.md).

**Test.** `AnIdleRouterThatHasLostItsDisk`, at five points of an interval.
