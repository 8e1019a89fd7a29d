# anyone-marks-voice: any customer can mark its flood as voice, and starve the others of its ingress

**State:** not reached.
**Known issue:** Any customer may mark its packets EF, and they then go before all others of its ingress. On a full link that leaves the others next to nothing. AF31 and the like count as bulk.

**How it showed.** Two testers' scripts, in [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). In one queue, a sender beside a marked flood gets 33 of 5,000 packets through, and beside an unmarked one 2,268.

**Cause.** The ingress believes the packet's DSCP. There are no certified classes of service.

**To try.** A certified EF rate for each customer, which [voice-loses-to-bulk](voice-loses-to-bulk.md) needs too. That is a new feature.

**Test.** `Queue.ACustomerGainsNothingOnOthersOfItsIngressByMarkingItsFloodExpedited` is expected to fail.
