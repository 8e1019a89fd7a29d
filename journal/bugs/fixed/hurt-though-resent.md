# hurt-though-resent: packets that were resent were listed as dropped

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** Two cuts of 0.4 s made a link `unstable`. The customer lost nothing, and `explain` said that 61 of its packets were dropped.

**Cause.** The customers' counts asked whether a missing packet had been resent, and the record of harm did not.

**Fix.** Both ask `SentRuns::is_repeated`, and call such a packet unreported. Traces and suspicion go by the same reports as before. So a trace that places the loss of a resent packet still makes its row say that one was dropped.

**Test.** `WhoWasHurt.HasNoPacketAsDroppedThatWasRepeated`.

**Cost.** One look-up for each lost packet.

**Tried by a tester.** Its script holds. The traced packet is now [an open bug](../open/traced-resend-is-dropped.md).
