# Parallel circuits

**The problem.** A second link between two routers was refused, and adding up the capacities made the link `lossy`, since one UDP flow takes one wire. The target was 1.8 times one circuit, and no verdict for a cut.

## The options

| option | why not, or why |
|---|---|
| a link and a session for each circuit; not built | Routes, segments, statements and evidence name routers, not wires. All would need a circuit, and one flow would still get one circuit |
| one link, with a queue and a numbering for each circuit, and flows hashed; not built | No wait for the slowest circuit. But a transit router cannot see flows, only runs, and "the link was full" would no longer follow from what arrives |
| the daemon sprays datagrams, and the core knows nothing; not built | The core would take every overtaken datagram for a stale or lost one, and could not follow the capacity |
| **one session, spread by the core** | Order and repair were already there. 2.00 times one circuit at 300 Mbit/s, and 1.98 at 1,000: [the figures](#details-from-the-manual) |

A plain link pays one branch for each datagram.

## What needed care

- **A circuit is judged by rounds that another has brought,** not by a timer. So a stall, a full socket or the whole link's failure takes none down, and there is no rule for those.
- **A check is no answer.** It still comes over a link that is cut one way, and would have kept that alive and averted its silence.
- **Checks on a dead circuit use up counters,** which the far end would count as a bad wire for ever. It takes back one for each round.
- **The queue is not flushed** when the capacity falls, as it is for a new certificate, and repairs wait for room. Both would overflow the circuit that is left.
- **No new excuse.** The far end vouches by the circuits that it sees, and the map needs both ends' word. So a dropper must make a circuit fail in its neighbour's log, and then really fill the rest.

## Edited tests

`tests/fuzz/frame.cc` and `alerts_test.yaml` each gain a check, and lose none. One new test was edited, after it first failed: `ParallelCircuits.HoldOneThatFlapsDownUnlessItIsTheLast` demanded no loss when the only circuit in use is cut and a thinner one takes over.
Two of 16,800 packets overflowed behind the repairs, as on any full link. It now demands that the loss is exactly that queue's drops, and under six packets.

**A second reader** agrees: the older tests only gain, and the new one excuses no loss but that queue's.

The reader also found that a floor was remembered until the next certificate, and so outlived a circuit. A victim within the old floor then filled the queue until every packet expired, and two sound segments were `lossy`.
The floors of parallel circuits are no longer remembered: see `HaveOnlyTheFloorsOfThoseThatAreUp`.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#circuits) leaves out, as they stood at `010bce74`.

Each numbered datagram or train goes to the circuit that has been given least for its capacity, in turns of 0.1 ms, and each turn takes that circuit's next source port. Hellos and probes take the circuits in turn, and greetings go on all.

It is up if both ends accept it, or, if none is, if both hear it. Until checks come, only the first circuit is up. A check carries a receipt, but does not show its sender alive.
The spread is how far the slowest circuit lags. Repair waits for both ends' spreads, and 10 ms more over a bundle. What a circuit loses as it fails does not count against the wire.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `circuits.md`, "Measured":**

`sudo bench/parallel.py --seconds 4`: one TCP flow between two routers in network namespaces, over cables of 1 Gbit/s, on three cores of a busy virtual machine.

| link | Mbit/s | against one | link failures and verdicts |
|---|---|---|---|
| one circuit | 888 | 1.00 | none |
| two circuits | 1,756 | 1.98 | none |
| after one is cut under full load | 889 | 1.00 | none |
| a bundle of two, 256 source ports, certified at 90% | 1,599 | 1.80 | none |

Topology files take `circuits` too, without addresses. In `tally sim`, a `cut` or `impair` event with `circuit: 2` strikes only the second circuit of its links.

**From `circuits.md`, "In the mesh file":**

`tally keygen` writes the first circuit into `tallyd.yaml` under the neighbour's name, and the others as `fra/2`, `fra/3` and so on.
