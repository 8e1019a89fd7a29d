# When to slow a link down, and to what

**The problem.** A wire with no certified capacity was taken for full when it showed loss and delay, or a growing queue. Both can be another's doing, so sound links [were throttled](../bugs/open/pace-yields.md). And a policer shows no delay, so [it was never found](../bugs/open/uncertified-link.md).

**Chosen.** Only a wire that is full of our own traffic falls behind: its repairs do not get through, or more is in flight than it carries in time. That begins the pace (`link/arrears.h`). Under a pace, loss is followed as well as delay (`link/pace.h`). [The rules](../../docs/reference/policy.md#links-without-a-certified-capacity) have the figures.

**Measured** in the simulator, on a line of four routers for 100 s, with datagrams of 1,472 bytes. One seed for each case, but for jitter.

| the wire | verdicts | of its rate used |
|---|---|---|
| a policer of 3 Mbit/s: buckets of 15 and 150 KB, 2 and 40 ms, offered 1.04 to 11 times that, with and without 0.5% of loss; 24 cases | none | over 90% |
| a policer of 50 Mbit/s, with buckets of 60 KB and 1.5 MB; 3 cases | none | over 90% |
| a policer whose bucket holds two datagrams | none | 76% |
| 5 Mbit/s with 25 ms of jitter; 14 seeds | none; on one the link failed once | over 90% |
| no limit, and 3 to 50% of loss | `lossy`, rightly | it is not slowed, and no packet is lost |

**What it took,** in the order in which each was found wanting.

1. *What arrives is not what the wire carries.* Behind a policer the room goes to repeats, and to pieces of trains that never become whole: a wire of 3 Mbit/s delivered 0.1. With the pace set by that, 7 of the 24 cases had a verdict, and most used under 90%. So a receipt with gaps now counts all bytes that came. That alone left none.
2. *Repairs that outnumber arrivals* were the first sign of falling behind. At 50% of random loss and 40 ms they do too, as each is tried eight times in a round trip, and the pace then cost nine tenths of a stream that had lost nothing. Repairs are now held against the bytes that came.
3. *A full buffer drops the end of each burst,* which is the tail of a train. No receipt then tells of the loss, and the far end takes the link for silent. Trains now shorten when a neighbour that is heard ignores them, and are not used for batching under a pace.
4. *A needless repair looks like loss.* With jitter the pace rested for it, and used 54 to 85%. On a full wire repairs now wait longer, and are not repeated within a round trip.
5. *A datagram of 9,000 bytes takes 24 ms at 3 Mbit/s,* which passed for a queue. That time is now taken off.
6. *A rest measured in datagrams* was too short on fast wires: each probe through a deep bucket lost 150 to 200, and three were a verdict. Rests are now 2, 8 and 30 s.
7. *A wire that was both full and bad* was slowed for its loss, and rested at the least rate after it had healed: 16 seeds of 20. Loss is now ignored on a wire that queued for 45 ms before it fell behind.

**Costs.** Two bytes on a receipt with gaps. A full wire is found later, and loses more meanwhile. A policer that has been raised is found so up to 30 s later. A wire that is both policed and bad is slowed for a few seconds, until two cuts have shown that its loss is not for the rate.

**Not built.** To slow a certified link that loses steadily at its certified rate, but keeps up. That is a wire of about 80 to 98% of its certificate, whose overflow the far end would confirm. It still becomes `lossy`.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Links without a certified capacity":**

Such a link is not shaped until its wire falls behind. Loss or delay alone may be a fault's, or other traffic's. For two rounds of ACKs running the wire must carry about 1 Mbit/s, and show one of these:

- it loses over two thirds of what it is sent, retransmissions included, as a policer or a small buffer soon does;
- it has a queue of 15 ms, retransmissions take a third of it, and they are late or a third of all is lost; or
- its queue keeps growing, and more is in flight than it carries in 0.55 s.

A wire that loses only the larger datagrams is behind a filter, and is not slowed. Otherwise the router shapes the link to a little under what the wire carried, and probes upward by 2% a round until a queue shows. If loss comes first, on a wire that has shown no buffer, it stays 5% under the wire's rate for 2 s, then 8 s, then 30 s between probes. Loss that outlasts two such cuts is a bad wire's, and slows nothing.
It advertises three quarters of that rate, and at least 1 Mbit/s, as the capacity in that direction. Shaping and the advertised capacity end two minutes after a packet last waited.

A certified link is shaped in the same way once its wire has also lost datagrams beyond repair. That keeps the link up. But nothing is advertised, and its overflow is still judged by the certificate. So it never pauses between probes, and is back at its certified rate a few seconds after the wire is.
