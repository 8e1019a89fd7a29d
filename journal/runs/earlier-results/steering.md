# Steering beside none

From `bench/steering.py`, in the simulator, with no attacker and no fault. Customers are bursty and their flows long, wires lose
0.2%, and links are sized so that shortest paths lose about 1% in queues. The load is in packets/s a router. A run lasts 60 s, and 30 s on Harrowgate.

Each cell is *with steering / with `observe_only`*, on the same traffic. It is **bold** where steering is worse by over 0.1% of
all packets, or 0.5% of a stream's. *Reordered* is of the stream that has most. The last three columns count verdicts.

| map | load | seed | total loss | each stream's loss | reordered | `congested` | `unstable` | `lossy` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| abilene | 2000 | 1 | 0.48% / 1.11% | 0.26% / 4.36%, 0.02% / 0.02% | 0.08% / 0.00% | 1 / 2 | 0 / 0 | 0 / 0 |
| abilene | 2000 | 2 | 0.87% / 1.30% | 0.11% / 5.87%, 0.00% / 0.00% | 0.05% / 0.00% | 3 / 4 | 0 / 0 | 0 / 0 |
| abilene | 2000 | 3 | 0.86% / 1.33% | 0.16% / 3.63%, 0.25% / 0.30% | 0.04% / 0.00% | 1 / 2 | 0 / 0 | 0 / 0 |
| ladder | 1000 | 1 | 1.84% / 2.24% | 0.11% / 7.41%, 0.30% / 1.55% | 0.10% / 0.00% | 11 / 5 | 0 / 0 | 0 / 0 |
| ladder | 1000 | 2 | 1.65% / 1.79% | 0.27% / 6.50%, 0.35% / 2.47% | 0.23% / 0.00% | 10 / 7 | 0 / 0 | 0 / 0 |
| ladder | 1000 | 3 | 1.50% / 1.80% | 0.21% / 6.21%, 0.50% / 3.30% | 0.15% / 0.00% | 6 / 6 | 0 / 0 | 0 / 0 |
| geant | 300 | 1 | 1.89% / 2.38% | 2.32% / 4.76%, 0.00% / 0.00%, 0.27% / 2.20% | 0.10% / 0.00% | 14 / 11 | 0 / 0 | 0 / 0 |
| geant | 300 | 2 | 1.85% / 2.31% | 1.77% / 4.54%, 0.00% / 0.00%, 0.30% / 2.27% | 0.13% / 0.00% | 11 / 11 | 0 / 0 | 0 / 0 |
| geant | 300 | 3 | 1.71% / 2.34% | 1.28% / 3.94%, 0.00% / 0.00%, 0.67% / 2.90% | 0.10% / 0.00% | 15 / 14 | 0 / 0 | 0 / 0 |
| geant | 3000 | 1 | 0.91% / 1.88% | 0.15% / 2.53%, 0.02% / 0.00%, 0.17% / 0.03% | 0.09% / 0.00% | 10 / 15 | 0 / 0 | 0 / 0 |
| geant | 3000 | 2 | 0.98% / 1.55% | 0.12% / 3.15%, 0.40% / 3.60%, **0.53% / 0.03%** | 0.15% / 0.00% | 7 / 11 | 0 / 0 | 0 / 0 |
| geant | 3000 | 3 | 0.85% / 1.52% | 0.12% / 2.04%, 0.63% / 1.05%, 0.37% / 0.53% | 0.00% / 0.00% | 10 / 11 | 0 / 0 | 0 / 0 |
| sprint | 300 | 1 | 2.12% / 3.00% | 2.05% / 8.90%, 0.13% / 0.17% | 0.16% / 0.00% | 71 / 63 | 0 / 0 | 0 / 0 |
| sprint | 300 | 2 | 2.06% / 2.92% | 1.66% / 7.43%, 0.13% / 0.13% | 0.12% / 0.00% | 65 / 63 | 0 / 0 | 0 / 0 |
| sprint | 300 | 3 | 2.15% / 2.99% | 1.43% / 7.05%, 0.17% / 0.20% | 0.05% / 0.00% | 64 / 58 | 0 / 0 | 0 / 0 |
| harrowgate | 2000 | 1 | 1.22% / 2.33% | 0.65% / 3.57%, 3.00% / 5.60% | 0.07% / 0.00% | 134 / 204 | 0 / 0 | 0 / 0 |

At ecfe6ee. Steering loses less in total in every row, and one stream of 38 loses more: 16 of its 3,000 packets, against 1. It was the same stream in two earlier runs.
