# Link repair, or an allowance for the wire

A wire loses packets, so "the wire lost it" is an excuse that an attacker can use. Either send lost datagrams again, so
that a sound link loses nothing, or allow each link some loss and ask only about the excess.

Commit `10ae053`, which the next reverts, is the second. Frames are never sent again, and an ingress traces a route's
losses only beyond 0.2% a link and six standard deviations, which independent losses would pass once in 10^9 windows.
The route watch stays. [A benchmark](link-repair-benchmark.patch) runs both on GEANT in the simulator, with three seeds
([whole table](../runs/earlier-results/link-repair.md)).

| wire loss | delivered: repair | allowance | false `lossy` verdicts: repair | allowance |
|---|---|---|---|---|
| 0.2%, singly | 99.98% | 99.19% | 0, 0, 0 | 0, 0, 0 |
| 0.2%, in runs of 5 | 99.98% | 99.14% | 0, 0, 0 | 2, 0, 4 |
| 0.2%, in runs of 20 | 99.94% | 99.21% | 0, 0, 0 | 0, 2, 14 |
| 1%, in runs of 5 | 99.97% | 96.06% | 0, 0, 0 | 102, 108, 102 |

An attacker that drops one customer's packets and blames the wire was left within 0.6 s with repair, at every rate from
0.1% to 2%. Under the allowance it was still at work at the end of 6 runs in 15, keeping up as much as 0.43%, and took
over 30 s to shake off in 7 more. Only two of those runs reached a verdict.

Repair costs about what the wire loses: 0.23% more bytes at 0.2%, and 1.2% at 1%. We expected the allowance to be
cheaper at least in bytes, and it was not: control bytes rose from 0.32% to between 0.7% and 26%. Lost reports and
false alarms set off markers, traces and cross-examination; we did not measure how much each adds.

The allowance was not tuned further. A wider one would spare the bursts, and hide more by just as much. What repair
really costs is a copy of each datagram until its receipt comes, and packets that arrive late. They also came out of order, until
[links kept order](order.md).
