# snapshot-summary-unchecked: a router that was resumed from a snapshot could still be accused

**State:** fixed.

**How it showed.** [snapshot-accused](snapshot-accused.md) left it as a lead that nobody had played, and a reviewer called it the one way left to blame a correct router. It is real. In a row of three, the ingress forgets one packet, 40 ms before an interval ends.
Its wire then delivers only datagrams from before that packet, slowly enough to keep the link up. New packets use the forgotten number again, the summary takes a fresh one, and the egress stores `accused:a:b:c`.
That came at 5 of 9 moments for the new packets. Whoever sits on the wire could arrange it, as the replay window is rolled back too.

**Cause.** A router learns that it has forgotten what it sent only from an ACK. An opening left without one unless the router had noticed a stall, and the far end accused on the opening alone.

**Fix.** An end accuses on an opening only if too much has arrived *at the opener*. If too much has arrived at the end itself, it answers, and leaves the span open.

- A correct opener finds the same contradiction in the answer, and accuses.
- If it does not, the other end opens within a second, as it does for any span that has not been compared, and accuses on that answer.

**Why that is enough.** Take packets that go from U to D. A contradiction about them is now raised only after a summary of that span has crossed every link from D to U.
Each router signs or relays such a summary only when it has closed the span, and the summary travels in a chunk, which always has an ACK. So that ACK covers every datagram from which that router took a packet of the span.
The router before it compares the ACK's sum with its own before it reads the chunk. If they differ the session ends, and if it had to take the sum on trust it passes on no evidence. No time and no loss rate enters into this.
Statements already follow the same order: the one that could be too low is signed last, in answer to a chunk from the other end of the link.

**Weighed.**

| design | why not |
|---|---|
| Every summary waits for a fresh ACK, as after a stall | A datagram and a round trip more on each link. And the sum can be taken on trust while the summary waits, which the wait after a stall misses too |
| The receiver demands that the chunk's `covered` is beyond all that it counted | The same hole: a repeat of the chunk carries a figure that was taken on trust |
| The summary carries the sender's sum | A change of the wire, which would protect nobody until all had it |

**A second reader** followed that through the link's code, and found it sound for what correct routers raise. But the answer is signed, and readable on the wire, before the opener's check: see [snapshot-summaries-on-the-wire](../open/snapshot-summaries-on-the-wire.md).
And "within a second" is not so for a thin segment, whose ends save up. On twelve real routers an alterer was convicted within 0.3 s with all, half or none of them at 0.4.0, but by traces, which this fix leaves alone.

**Test.** `ARouterThatIsResumedFromASnapshot.IsNotAccusedIfItsSummaryOutrunsEveryAck` fails without the fix. No real machine was rolled back.

**Cost.** Such an accusation comes one crossing of the segment later, or a second later if the opener is itself the liar. A liar can put it off by dropping the answer, and the other end's opening too. It could always drop the opening, to the same effect.
An end that still runs 0.4.0 accuses as before.
