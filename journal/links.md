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
