# shunned-onto-a-thin-wire: a flow that lost nothing is moved onto a wire that cannot carry it

**State:** tried and failed.
**Known issue:** Traffic that shuns a `congested` router takes a spare link with no certified capacity to have room for anything, and loses packets for a few seconds if it has not: certify such links.

**How it showed.** Found by a tester, on real processes with no attacker. One customer overfilled a link of a router for 8 s. Another's 4 Mbit/s crossed that router on empty links, and had a spare way of 2 Mbit/s.
Some 10 s after the surge it moved there, lost 18 to 62% for 1 to 3 s, and came back, in 5 runs of 5. It lost nothing without the surge, or with the spare way certified. That breaks promises 21 and 22.

**Cause.** [Shunning](congestion-excuse.md) asks `Prices::has_room`, for which a link that is neither certified nor yet [measured](uncertified-link.md) has no load, whatever is put on it.

**Tried.** To give such a link room for no bucket of over 1 Mbit/s. The flow then stays, and loses nothing. But nothing tells a thin spare wire from a wide one before it is used, so heavy flows no longer shun by any uncertified link.
A `congested` router that dropped 0.4% of the same flow, beside an ample spare way, then harmed it for 21 s instead of 5.5 s. That trades a few seconds of loss for more of an attacker's, and was not kept. To move a flow a little at a time was not tried.

**Test.** `ABystander.LosesNothingOnASpareWayOfUnknownCapacity` is expected to fail.
