# traced-resend-is-dropped: a resent packet whose first loss was traced is listed as dropped

**State:** not reached.
**Known issue:** If a trace places the loss of a packet that was resent and has arrived, `tally explain` lists its customer with one packet dropped. The customer's own counts are right.

**How it showed.** It was left by the fix of [hurt-though-resent](../fixed/hurt-though-resent.md), and a second reader wrote its test. It has not been shown on real routers.

**Cause.** `HarmCounts::on_loss_found` raises the count of dropped packets to one, for a packet that was only overdue when its trace began. It does not know whether that one was resent.

**To try.** Keep that with the trace's question, and then record only the place.

**Test.** `AnInvestigation.CallsNoRepeatedPacketDroppedThatItHasTraced` is expected to fail.
