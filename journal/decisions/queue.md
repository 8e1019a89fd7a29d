# The link's queue

## Capacity is of the wire

The first version counted only customers' bytes. A neighbour that sent one-byte payloads could make a correct router send 20
times its capacity, and small packets on a real 100 Mbit/s link got sound links called `lossy`.

Now one token bucket pays for every datagram: frames, headers, repairs, receipts and control, with 66 bytes for UDP, IPv4 and
Ethernet. The far end polices by the same measure, and the lab sizes links by it. That also removed the parcels with due
times, and the estimate of the time between polls that they needed.

A link that is full would send one small frame to a datagram, with 100 bytes of headers each. So once a datagram is begun it
is filled on credit, by at most 20 ms. Sizing allows 12 kbit/s a link for the datagrams that still leave partly empty, as measured. It was 40 at first, which [made kept scenarios easier](../runs/check-review.md).

## Ongoing flows lost their weight

Ongoing flows had 16 times the share of new ones, and a second gauge at the far end. Real traffic is nearly all ongoing, so
the weight only favoured the measured stream in scenarios whose background opened a new flow with every packet. With long
flows the rescued stream lost 23 to 54%. Both went, with the filter that told flows apart. [Reservations](../replaced/reservations.md) took
their place. We did not measure the weight with real TCP.

One thing got worse. A stream whose transit router crashes now waits in the detour's full queues like everyone else. On six
full links in a row its silence was 0.52 to 0.71 s, where it had been under 0.5.

## Short queues

A ping and a TCP flow of one ingress share a run, which must stay in order, so fair queueing cannot help the ping. The queue
itself must stay short. Each line has CoDel, which measures the wait in bytes that the link has sent since, so that a stall of
the router is not taken for congestion.

`bench/queueing.py`: four plain `tallyd` in a row, the middle cable shaped to 100 Mbit/s by `tbf` and certified for 98. One run
of 10 s each, at 47cc593, on a machine with more work than cores, which is most of the 95th percentiles. 86 Mbit/s of TCP
is the whole capacity.

| load | Mbit/s | median ping, ms | 95th percentile | retransmitted | marked | wire's drops | verdicts |
|---|---|---|---|---|---|---|---|
| one TCP flow | 86.3 | 8.7 | 13.3 | 32 | 0 | 0 | 0 |
| one TCP flow with ECN | 86.2 | 9.2 | 15.1 | 12 | 18 | 0 | 0 |
| 8 TCP flows | 85.9 | 14.6 | 30.6 | 415 | 0 | 0 | 0 |
| 8 TCP flows with ECN | 86.1 | 15.0 | 43.0 | 91 | 381 | 0 | 0 |
| UDP at 1.5 times the link | 86.9 | 85.9 | 231.0 | - | 0 | 0 | 0 |
| the same, and the ping is expedited | 87.0 | 1.9 | 25.6 | - | 0 | 0 | 0 |
| 100-byte UDP at 1.2 times the link | 31.6 | 68.6 | 387.0 | - | 0 | 0 | 0 |

The first try gave 11.0 ms for one flow. With the whole window in the queue nothing woke the daemon for 10 ms, so it now wakes
each millisecond while packets wait. **Eight flows miss the target of 10 ms**: CoDel raises its rate slowly.

CoDel first dropped the packet at the head, which in a line that an impostor fills is often the victim's. It now chooses as an
overflow does (e026506). One flow then had 86.2 Mbit/s and 8.8 ms. Eight without ECN had 81.2 Mbit/s, 7.7 ms and 4,542 retransmissions,
which is unexplained.

## Where the mark goes

No byte of a packet may change, or two correct routers would contradict each other.

| option | |
|---|---|
| a bit in the stamp that every fingerprint masks | each of the log, the tag and the summaries must remember to |
| always mark, and let the egress drop what is not ECN-capable (RFC 6040) | needs no bit in the stamp, but lets any router have packets dropped with no excuse at all |
| **a bit in the frame's length on each link** | chosen: nothing above the link can see it by mistake. Frames are limited to 32 KiB |

## Whom a full line drops

The lottery's key was zeros, so a sender could choose its lot. It is now secret. We first drew afresh for each drop, and of three
equal flows in step one got 132 packets through where 167 were due. A lot that stays the same for a frame's life is fair.

An impostor that sends in bursts in an ingress's name was spared when the last four packets happened to be the victim's. The
busiest way is now found among 32, by bytes.

Those were at first the line's newest frames. With ongoing flows no longer favoured, a stream whose router crashed then took
515 ms to return over six full links, against a limit of 500. Dropping the oldest, as FQ-CoDel does, shortens the wait of those that
stay, and that test holds again. We also guessed that dropping the newest was biased against large frames, and so starved the streams of
some kept scenarios. It made no difference to those: eight or nine failed either way. The figures with real TCP above are from before this change.

## What the far end vouches for

It was one bit, which a burst of 10 ms set. Now it is the bytes carried while the link was full. One overflow needs 40 ms of
capacity, and a loss note needs that for each separate moment that it names. This raises the price of the excuse, and no more:
a correct queue can drop any number of packets in one burst, so no amount bounds the count. Statements and summaries
therefore still carry a bit, set by the same threshold.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#queues) leaves out, as they stood at `010bce74`.

Summaries and traces together get a quarter of a link while packets wait for it, and for 30 s after one has overflowed. Summaries may also use what reports leave of their budget, but never get more than 32 KiB/s and 5%.
They wait in a line for each segment or asker, and the lines take turns: first by the way that a summary came, nearest router first. A repeat that is no objection does not join a line that is not empty. Each kind holds at most 8 MiB for a link, and no line more than is left for the others.
The whole control stream, flooded messages included, gets 60% of a link that is busy. A chunk is at most 40 ms of the link, or 600 bytes.

**A link without a certified capacity** has no limit until its wire shows that it is full. In two rounds of receipts running it must carry 1 Mbit/s, and either lose a tenth while its round trip is 15 ms longer than jitter explains,
or have a queue of 250 ms that keeps growing, and did not come in one step. A round does not count if either end is short of CPU, which a flag in the footer tells. Then the link, repairs included, is shaped to a *pace*: a little under what the wire
carries while it has a queue, and rising while it has none, by only 2% a round until it is a fifth above what the wire carried at the last cut. The router advertises a figure of at least 1 Mbit/s that is below the pace. For floors, prices and pleas of overflow that stands for the capacity of this
direction, and what the sender gives up there is pleaded too. Both end two minutes after a packet last waited.

- When the lines hold 80 ms in all, a packet is dropped from the ingress, and then the line, that is furthest beyond its part. Anyone can send in an
  ingress's name, so the line's 32 oldest packets are compared (16 of each, if both lines of victims hold some), and the drop falls on those that came by the busiest way,
  unless the line holds at most four packets and 1,500 bytes. If those hold over 3,000 bytes, each is spared whose rank is more than 1 below their mean by bytes.
  Of the rest, the *drop-eligible* go first: one of packets 2n and 2n + 1 of each run, chosen by a public hash of n. Among the first eight a secret lottery decides.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `edge.md`, "Beside a routing daemon":**

  The firewall clears it on other TCP and UDP that enters the mesh from the host's addresses, as by source NAT, and on TCP for the host, after your own filters.
