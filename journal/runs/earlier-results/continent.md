# Large meshes, simulated

`tally sim run` on what `bench/continent.py` prints for each row's arguments, at 619c20f0.

| on 32 EPYC cores, with the checks and the page | real time, s | memory, GB | `bypass_s` | `excluded_s` | `outage_s` |
|---|---|---|---|---|---|
| `640` | 26 | 2.3 | 0.9 | 1.9 | 1 |
| `1280` | 46 | 4.2 | 0.2 | 0.7 | 1 |
| `3200 1` | 101 | 11.5 | **11** | **never** | 1 |
| `3200 2` | 112 | 11.6 | 0.9 | 1.4 | 1 |
| `3200 3` | 106 | 11.9 | 0.3 | 0.7 | 1 |
| `10000 1 20` | 410 | 57 | 1.1 | 1.5 | 1 |

Each is one run, and kept the five promises. The limits are 2, 5 and 1 s. Seed 1 misses two, by [harm to packets that the dark sites would have lost anyway](../../bugs/open/harm-before-a-failure.md).
