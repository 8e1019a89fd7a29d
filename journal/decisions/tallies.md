# Tallies: sequence numbers on routes, not digests on segments

Blame needs every lost packet accounted for, on 72,000 segments whose median carries 32 packets/s. What should the
routers keep and send? `scripts/bench tallies` sends the same packets along one route of six routers through five
designs, and checks each one's answer against what was done to them. Ours is the real `src/core/audit` and `wire/report`.
The others are built for the benchmark, the sketch as a real rateless IBLT, and get the benefit of every doubt: their
summaries go one way, their intervals close at once, and their signatures are counted but not timed.

Sums over the six routers, for 400-byte packets ([whole table](../runs/earlier-results/tallies.md)):

| design | CPU a packet, 1% loss | signatures and checks a second | bytes at 32 packets/s: 0, 1, 5% loss | at 5,000 packets/s | memory at 5,000 |
|---|---|---|---|---|---|
| route tallies with loss notes | 0.7 µs | 0 | 0.12, 0.17, 0.23% | 0.006, 0.014, 0.038% | 6.3 MiB |
| keyed sums with signed notes, by segment | 2.1 µs | 17 | 2.4, 2.4, 2.5% | 0.015, 0.046, 0.16% | 0.9 MiB |
| full sets, by segment | 2.7 µs | 7 | 8.0, 7.9, 7.7% | 6.8, 6.8, 6.5% | 1.8 MiB |
| a sketch every interval, by segment | 3.5 µs | 7 | 1.4, 1.4, 1.7% | 0.009, 0.085, 0.37% | 3.5 MiB |
| a sketch between the route's ends only | 1.1 µs | 1 | 0.40, 0.43, 0.63% | 0.003, 0.052, 0.23% | 0.5 MiB |

The machine was busy, and CPU figures moved by up to 40% between runs. In a mesh several routes share a segment, which
spreads its signatures thinner than here.

## Why route tallies won

- A sequence number is already a perfect sketch. A gap names the lost packet in a byte or two, where the IBLT needed
  1.3 to 1.7 symbols of 14 bytes for each difference.
- A report persuades only the ingress, so it needs no signature. On thin routes signatures are most of the others' cost.
  Ours are spent in traces, only on loss that no note explains: here there was none, so the table has no trace in it.
- Sets and sketches say that a packet was lost, but not who lost it. They would need the notes as well.

It loses on memory, by 2 to 13 times: each router logs 16 bytes a packet for several seconds, to answer a trace later.

## No sketch is needed to say who was hit

With 2% dropped, 0.5% altered and 0.2% invented among four customers, our reports, the sketch and the truth agree on all
twelve counts, but for late forgeries, which our reports lay to no customer; the benchmark fails otherwise. So the router has no sketch.

They differ when an attacker drops a packet and gives its forgery a later packet's number. Both then count the same
drops and alterations for each customer, and the same total of inventions. But the sketch charges an invention to the
customer whose address it bears, and our report to the one whose number it took (439 against 460 for the first
customer). Neither can tell a forgery that lands on another dropped number from an alteration.

**A second reader** found the benchmark's check looser since 29a459ec. Each customer's drops and alterations, and the total of inventions, must still be exact. But it would pass if every invention were laid to no customer.
