# Noticing a dead neighbour, and spreading news, without paying for 9,000 idle links

## Liveness

Traffic must return within 0.5 s of a crash, and control may cost 0.5% of the data: 34 kB/s a router on Harrowgate.
By arithmetic, hellos every 75 ms on 28 links would take a third of that, nearly all on links that carry nothing.

So liveness follows demand. A link that was sent something must answer within its round trip and 250 ms; an idle one
says hello four times a second and is down after 0.9 s. Two things followed from that.

- Bursty loss could swallow every hello of a quiet link. In the last 100 ms before its deadline a link is probed every
  3 ms, and a datagram that has been lost twice is repeated as quickly. Bursts are counted in packets, so only many
  tries outlast them.
- When a router dies, traffic that is rerouted over its *idle* links finds them dead one by one, 250 ms each. So for a
  second after a neighbour reports a router lost, ingresses avoid it if they can.

We did not build the fixed-rate alternative; [link-repair.md](link-repair.md) has the comparison that we did build.

## Flooding

Anything flooded on Harrowgate is sent about 18,000 times, so its size matters more than its number.

| what | first plan | now |
|---|---|---|
| Link certificates | one for each link: 9,000 verifications a router at cold start | one for each router, listing its links: 640 |
| Advertisements | carry their certificates | about 100 bytes; the certificate is fetched once, from one neighbour |
| Records | carry their certificates: up to 4 kB, or 72 MB a flood | about 500 bytes; the receiver puts the certificates back, or asks |

The last row we had missed. We had thought of verdicts as rare, and so as free, until we multiplied it out: the thirty
or so accusations of `harrowgate.yaml` would alone have spent the whole run's budget, which is about 1.6 GB.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#link-failure) leaves out, as they stood at `010bce74`.

If the round trip has grown beyond the session's shortest, the last try may still be in a queue. So a sender waits at least that
difference before it sends a datagram again.

A link is `down` when traffic goes unanswered for the *dead time* (250 ms unless configured), or when an idle link is
silent for 0.9 s. Before that the neighbour is probed, and has a round trip and half of the dead time to answer. The dead time
grows by twice the longest that this neighbour has lately taken to answer a probe (which halves in 10 s, and is forgotten if it turns out to have restarted), to at most four
times the setting. A probe is no answer, so a link that is cut one way fails within 1 s. Time in which a router did not run itself does not count. But where the dead time is set above 250 ms, a router that wakes after over 1 s resets each link whose packets have expired. So does one, with any dead time, that hears a neighbour again after over 0.5 s of silence that was no pause, and it does so too if datagrams were given up meanwhile. Neither does while it lags, sees a storm or is amid stalls. A link also fails if its sender keeps giving datagrams up for over
0.6 s, as a choked wire still lets probes through. A link comes up only when both ends have exchanged ledgers, their clocks agree, and a hold-down
has passed. The hold-down grows with each failure, from 0.2 s to 6 s, but ends after 1 s if no other way that is free of blame joins the two.
After a failure for giving datagrams up, it also lasts until the largest of those would cross, or the largest that the link now sends if that is smaller: a probe without content is padded to that size, and so is its answer. If such a link came up as the only way, it is closed and held again once there is another.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Link failure":**

- traffic and probes go unanswered for the dead time. If the round trip is over 120 ms and an ACK is overdue, only a new ACK or the replies to probes count as an answer;
- it is idle, and no hello has come for 0.9 s;
- its sender keeps giving datagrams up for over 0.6 s, since a *choked* wire loses data but still lets small probes through; or
- packets have become [too late to count](../../docs/reference/protocol.md#counting) in it while the router paused, or the wire was briefly cut. This does not apply under [overload](../../docs/reference/policy.md#overload).

A hold-down follows, which grows with each failure from 0.2 s to 6 s. It ends after 1 s if the link is the only unblamed way between its ends. After a choked wire, or if receipts stopped, it also lasts until a probe of the lost size crosses. Until then control messages go in datagrams no larger than a greeting, so that verdicts still pass, and a link that is up only as the only way is advertised as drained.

If a [size probe](../../docs/reference/protocol.md#size-probes) goes unanswered for a second, or a datagram is given up, `tallyd` sends datagrams of at most 1,232 bytes until a full-sized probe is answered on every circuit in use.
If a link needs repairs after datagrams have left in batches (UDP GSO), `tallyd` sends two probes as a batch and two singly, about once a second. If only the single ones are answered, batches stop until one is answered. After twelve such trials in a row it raises an alarm, and twelve good ones are needed.
