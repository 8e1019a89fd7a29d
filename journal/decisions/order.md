# Where order is restored

Link repair loses nothing, but a repaired packet used to arrive after its successors. TCP takes that for loss. One
nftables rule that dropped 20% of a router's datagrams took a CUBIC flow from 96 to 3.5 Mbit/s, and since every packet
arrived in the end, nothing moved and nobody was told. Two things were missing: order, and a
[verdict on such a wire](penalty.md#a-bad-wire).

## On the link, or at the egress

`e9b2b68` holds what follows a gap at the link's receiver. `b04593a`, which the next commit reverts, passes everything on
at once and resequences each run at the egress. It waits a quarter longer than late packets have lately needed, as RACK does.
`scripts/bench order` (which now measures only the design that won) runs one CUBIC flow over three 100 Mbit/s links, the middle one of which loses. Mbit/s, as the
median and range of three runs of 15 s ([whole table](../runs/earlier-results/order.md)):

| the link that loses | loss | neither | at the egress | on the link |
|---|---|---|---|---|
| 2 ms round trip | 0.2% | 96 (95 to 96) | 95 (95 to 96) | 96 (94 to 96) |
| | 1% | 76 (55 to 96) | 89 (83 to 94) | 95 (94 to 95) |
| the same, in a path of 52 ms | 1% | 93 (93 to 94) | 93 (91 to 94) | 94 (91 to 94) |
| 50 ms round trip | 0.2% | 54 (27 to 91) | 80 (56 to 92) | 88 (83 to 90) |
| | 1% | 14 (13 to 26) | 32 (14 to 82) | 57 (54 to 68) |
| another flow's round trip over it, 99th percentile | 0.2% | 60 ms | 101 ms | 144 ms |

An earlier run, which took the designs one after another on the same busy machine, ranked the long link differently:
93, 73 and 80 at 0.2%, and 14, 85 and 61 at 1%. So on throughput alone there is no clear winner on long links. What repeats is the spread. Linux adapts to
reordering when it gets the chance, so "neither" and the egress are either very good or very bad, and the link is always in
between or above.

We kept the link, and mostly for another reason. The egress cannot tell a repair on its way from a packet that a queue or
an attacker has dropped, so it must wait before it reports a gap, and it must forgive reordering, which is harm too. With
ordered links a gap is certain at once, and any reordering is somebody's doing.

## The price

- **Every flow on the link waits**, for about one round trip of that link for each loss.
- **What was held leaves in a burst.** The table above has a plain 80 ms queue. With the CoDel queue that came later
  (`48afb6b`; 88 Mbit/s of payload fit), three runs of 60 s on the long link gave 56 Mbit/s with the hold and 74 without at 0.2%, and
  56 against 18 at 1%. That both losses give 56 suggests that CoDel takes the burst for a standing queue once it needs over
  100 ms to drain, which is at about two thirds of the capacity. We did not confirm that. Releasing held packets with
  their old spacing might mend it, and would make every hold last several times as long. It was not built.
- Sending each repair twice, so that a second loss costs no second round trip, gained nothing: 53 and 47 Mbit/s against 52
  and 45, in runs of 15 s.

## No receipt for what is held

The plan was to log a held packet, give its receipt, answer "in flight" to a trace and log it as lost if the session
ended. A slip in any of those makes two correct routers contradict each other. It is simpler not to give the receipt. A
receipt covers only what lies below its first gap, and of the rest says just that it need not be sent again. The sender
already knew how to account for a packet that has no receipt, so the log, the witness and the forwarder did not change.
It costs the sender its copy for one more round trip. And a held packet can be `unsure` at the sender and yet arrive, which was always allowed.

## One DSCP for a link

The setting `dscp` marks every datagram alike. Marks taken from the customers' packets would let some datagrams overtake others in the underlay, and those would only wait for the rest at the far end. That is argued, and was not built.
The default is 0, as only the operator knows the underlay's classes. What a better class gains was not measured.

## Found on the way

- `number - floor` travels as 16 bits. The window was checked when a frame was queued, but frames that wait in the fair
  queue are not datagrams yet, and control chunks were not checked at all. It is now checked where a number is given out, and asserted.
- A replayed datagram counted as heard, so anyone on the wire could hide its loss, and draw receipts. There is now a replay window.
- After the last datagram of a burst was given up, nothing carried the new floor. That did not matter until the receiver
  waited for it. The sender now sends an empty datagram.
