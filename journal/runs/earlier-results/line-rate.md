# One router's speed

From `chrt -r 1 scripts/bench line-rate --wireguard-go PROGRAM`, on 13 virtual cores of an AMD EPYC that other programs kept full, over virtual cables.
Each figure is the median and range of three rounds of 3 s. Rates moved by a quarter with that other load, so trust only ratios within a run.

wireguard-go is v0.0.20250522. Its tunnels end at every router, and it uses as many cores as it likes, where `tallyd` has the threads that the row names.
The IMIX row compares bits, on links that are certified for 100 Gbit/s. Without a capacity its quiet links send no trains, and the ratio was 0.05.
The floods are of three sources at one relay. [The known issues](../../../README.md#known-issues) have two other floods that do get a verdict.
[The journal](../../decisions/threads.md) says where the time goes.

|  | measured | target |  |
| --- | --- | --- | --- |
| one TCP flow over three routers, one thread, against the bare relay | 0.36 (0.24 to 0.37) | at least 0.55 | missed |
| the same against current wireguard-go | 0.72 (0.65 to 0.75) | at least 2.0 | missed |
| one flow over two routers, two threads, against it | 1.14 (1.09 to 1.17) | at least 2.5 | missed |
| transit on one core, 1,400 bytes, against the bare relay | 0.42 (0.37 to 0.45) | at least 0.55 | missed |
| IMIX of 200 customers to 20 egresses, against the same | 0.18 (0.15 to 0.20) | at least 0.35 | missed |
| transit, three threads against one | 2.03 (1.56 to 2.58) | at least 2.3 | missed |
| idle round trip against the bare relay | 1.57 (1.57 to 1.60) | at most 1.3 | missed |
| two circuits against one | 2.00 (1.95 to 2.00) | at least 1.8 | met |
| verdicts and link failures when one of them is cut | 0.00 | at most 0 | met |
| seconds to convict a full router that drops 0.1% of one customer's | 0.02 (0.02 to 0.06) | at most 2 | met |
| the same if it alters them | 0.04 (0.02 to 0.04) | at most 2 | met |
| verdicts on sound routers, floods of each size included | 0.00 | at most 0 | met |

| figure | in Gbit/s, unless it says otherwise |
| --- | --- |
| 3 routers | 3.51 (3.38 to 3.64) |
| 3 routers, idle ms | 0.90 (0.89 to 1.01) |
| wrong verdicts | 0.00 |
| 3 bare | 9.97 (9.37 to 14.54) |
| 3 bare, idle ms | 0.58 (0.56 to 0.64) |
| 3 wireguard-go | 4.86 (4.71 to 5.39) |
| 3 wireguard-go, idle ms | 1.49 (1.40 to 1.52) |
| 2 routers | 5.52 (5.25 to 6.10) |
| 2 routers, idle ms | 0.64 (0.60 to 0.70) |
| 2 bare | 10.95 (8.99 to 12.98) |
| 2 bare, idle ms | 0.40 (0.30 to 0.47) |
| 2 wireguard-go | 5.04 (4.61 to 5.23) |
| 2 wireguard-go, idle ms | 0.90 (0.88 to 0.93) |
| bare transit | 22.72 (22.65 to 24.71) |
| bare transit, cores | 0.97 (0.96 to 1.00) |
| transit | 9.61 (8.44 to 11.10) |
| transit, cores | 1.00 |
| IMIX transit | 4.45 (3.46 to 4.48) |
| IMIX transit, cores | 1.00 |
| transit on 3 threads | 19.54 (17.27 to 21.76) |
| transit on 3 threads, cores | 2.95 (2.94 to 2.98) |
| one circuit | 0.89 |
| two circuits | 1.78 (1.74 to 1.78) |
| harm by a cut | 0.00 |
| drop, s | 0.02 (0.02 to 0.06) |
| alter, s | 0.04 (0.02 to 0.04) |
| link failures in floods | 0.00 |
