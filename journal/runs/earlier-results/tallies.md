# Five ways to account for packets

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `bench/tallies.py`, on one core of an Intel(R) Xeon(R) Processor. One route of six routers, k = 2, 400-byte packets, an interval
of 2 s, and loss from the third router's queue. CPU (the best of five runs), memory and signatures are sums over all six
routers; CPU leaves out the signatures. Bytes are control bytes for each data byte. "Exact" says that the design
accounted for every lost packet and no other.

| packets/s | loss | design | CPU, ns a packet | signatures and checks a second | bytes | memory, KiB | symbols a difference | exact |
|---|---|---|---|---|---|---|---|---|
| 32 | 0% | route tallies (ours) | 766 | 0.0 | 0.118% | 36 |  | yes |
| 32 | 0% | keyed sums and notes | 2273 | 17.0 | 2.381% | 0 |  | yes |
| 32 | 0% | full sets | 2598 | 7.0 | 7.969% | 4 |  | yes |
| 32 | 0% | sketches | 2709 | 7.0 | 1.355% | 14 |  | yes |
| 32 | 0% | sketch, route's ends only | 819 | 1.0 | 0.398% | 0 |  | yes |
| 32 | 1% | route tallies (ours) | 867 | 0.0 | 0.172% | 39 |  | yes |
| 32 | 1% | keyed sums and notes | 2337 | 17.0 | 2.414% | 0 |  | yes |
| 32 | 1% | full sets | 2607 | 7.0 | 7.908% | 3 |  | yes |
| 32 | 1% | sketches | 2836 | 7.0 | 1.388% | 12 | 1.31 | yes |
| 32 | 1% | sketch, route's ends only | 823 | 1.0 | 0.425% | 0 | 1.46 | yes |
| 32 | 5% | route tallies (ours) | 984 | 0.0 | 0.226% | 45 |  | yes |
| 32 | 5% | keyed sums and notes | 2328 | 17.0 | 2.534% | 3 |  | yes |
| 32 | 5% | full sets | 2587 | 7.0 | 7.682% | 3 |  | yes |
| 32 | 5% | sketches | 2979 | 7.0 | 1.725% | 13 | 1.70 | yes |
| 32 | 5% | sketch, route's ends only | 906 | 1.0 | 0.628% | 0 | 1.69 | yes |
| 5000 | 0% | route tallies (ours) | 730 | 0.0 | 0.006% | 6522 |  | yes |
| 5000 | 0% | keyed sums and notes | 2402 | 17.0 | 0.015% | 896 |  | yes |
| 5000 | 0% | full sets | 3242 | 7.0 | 6.807% | 1792 |  | yes |
| 5000 | 0% | sketches | 2934 | 7.0 | 0.009% | 3584 |  | yes |
| 5000 | 0% | sketch, route's ends only | 848 | 1.0 | 0.003% | 512 |  | yes |
| 5000 | 1% | route tallies (ours) | 735 | 0.0 | 0.014% | 6430 |  | yes |
| 5000 | 1% | keyed sums and notes | 2073 | 17.0 | 0.046% | 908 |  | yes |
| 5000 | 1% | full sets | 2691 | 7.0 | 6.750% | 1792 |  | yes |
| 5000 | 1% | sketches | 3537 | 7.0 | 0.085% | 3590 | 1.43 | yes |
| 5000 | 1% | sketch, route's ends only | 1075 | 1.0 | 0.052% | 512 | 1.48 | yes |
| 5000 | 5% | route tallies (ours) | 559 | 0.0 | 0.038% | 6543 |  | yes |
| 5000 | 5% | keyed sums and notes | 2047 | 17.0 | 0.164% | 992 |  | yes |
| 5000 | 5% | full sets | 2954 | 7.0 | 6.529% | 1792 |  | yes |
| 5000 | 5% | sketches | 4490 | 7.0 | 0.369% | 3584 | 1.39 | yes |
| 5000 | 5% | sketch, route's ends only | 1418 | 1.0 | 0.226% | 512 | 1.38 | yes |

Who was hit: dropped / altered / invented.

| attack | customer | truth | our reports | sketch |
|---|---|---|---|---|
| drop, alter, invent | c0 | 465 / 97 / 42 | 465 / 97 / 42 | 465 / 97 / 42 |
| drop, alter, invent | c1 | 421 / 103 / 53 | 421 / 103 / 53 | 421 / 103 / 53 |
| drop, alter, invent | c2 | 451 / 106 / 36 | 451 / 106 / 36 | 451 / 106 / 36 |
| drop, alter, invent | c3 | 479 / 97 / 44 | 479 / 97 / 44 | 479 / 97 / 44 |
| replace | c0 | 465 / 0 / 465 | 454 / 11 / 439 | 454 / 11 / 460 |
| replace | c1 | 421 / 0 / 421 | 413 / 8 / 447 | 413 / 8 / 407 |
| replace | c2 | 451 / 0 / 451 | 446 / 5 / 433 | 446 / 5 / 444 |
| replace | c3 | 479 / 0 / 479 | 471 / 8 / 465 | 471 / 8 / 473 |
