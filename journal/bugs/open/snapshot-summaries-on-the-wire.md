# snapshot-summaries-on-the-wire: correct routers can sign evidence against themselves after a restore

**State:** not reached.
**Known issue:** If an end of a segment is resumed from a snapshot unnoticed, and somebody holds back its ACKs, the two ends can sign summaries that contradict each other. No correct router acts on those. But they travel in the clear, so a compromised router that gets them from a tap can have the segment `accused`. It takes the restore, control of that wire, and a compromised router anywhere.

**How it showed.** A second reader checked the proof in [snapshot-summary-unchecked](../fixed/snapshot-summary-unchecked.md). It shows when a correct router *raises* a contradiction, and not that none is *signed*.
In that page's own test, both halves cross the middle router in the same 5 of 9 cases. That was in the simulator: no real machine was rolled back, and the pair was not handed to a ledger.

**Cause.** The far end answers the unchecked opening with a summary that is evidence. The opener's link refuses the ACK that comes with it, but by then it is on the wire. An accusation needs no signature but those two.

**Weighed, and not built.** The far end could answer `blind` whenever too much has arrived at itself. Only its own opening would then give evidence, a second later or more. The opener would also have to keep the span open, and not call it `lossy`. That changes how every alterer is caught by summaries.

**Test.** `ARouterThatIsResumedFromASnapshot.LeavesNoEvidenceOnTheWireIfItsSummaryOutrunsEveryAck` is expected to fail.
