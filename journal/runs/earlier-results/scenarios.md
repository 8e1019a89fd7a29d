# The acceptance scenarios

At c2b34c4, on virtual machines of 8 cores. Each is `tally sim run examples/scenarios/NAME.yaml`, with the file's seed and seeds 101 to 110, and one
`tally lab run`, judged by `scripts/check-run`. Times are the worst of the simulations, from the first harmful packet. No run blamed a correct
router or split an epoch. A time of "never" breaks no limit here: the victim has no other way or has left, or the attacker stopped.

| scenario | simulator | processes | bypass, s | excluded, s | named, s |
|---|---|---|---|---|---|
| blackout | 11 of 11 | holds | never | 14 | never |
| blink | 11 of 11 | holds | 0.5 | 0.5 | 2.7 |
| bulk-drop | 11 of 11 | holds | never | 9.7 | never |
| busy-hour | 11 of 11 | holds |  |  |  |
| calm-after-storm | 11 of 11 | holds |  |  |  |
| cascade | 11 of 11 | not run | 0.5 | 0.3 | 0.4 |
| chatter | 11 of 11 | holds | 0.1 | 0.1 | 0.1 |
| colluding-rewrite | 11 of 11 | holds | 1.0 | 0.2 | 13 |
| crowd | 11 of 11 | holds | never | 25 | never |
| edge-of-life | 11 of 11 | holds |  |  |  |
| erase | 11 of 11 | holds | never | 40 | never |
| erase-alter | 11 of 11 | holds | never | 40 | never |
| excuses | 11 of 11 | not run | 7.8 | never | never |
| expire | 11 of 11 | holds | never | never | never |
| first-drop | 11 of 11 | holds | 0.2 | 0.1 | 0.1 |
| forestall | 11 of 11 | holds | never | 13 | never |
| healing | 11 of 11 | holds |  |  |  |
| hog | 11 of 11 | holds | 0.1 | 0.1 | 0.1 |
| honest-storm | 11 of 11 | holds |  |  |  |
| impostor | 11 of 11 | holds |  |  |  |
| long-flows | 11 of 11 | holds | 0.3 | 0.2 | 2.0 |
| many-routes | 11 of 11 | holds | 2.2 | never | never |
| needle | 11 of 11 | holds | 2.1 | never | never |
| one-customer | 11 of 11 | holds | 0.1 | 0.2 | 1.5 |
| only-way | 11 of 11 | holds | never | 24 | never |
| only-way-with-room | 11 of 11 | holds | never | 23 | never |
| out-of-order | 11 of 11 | holds | 0.2 | 0.1 | 0.7 |
| picky | 11 of 11 | holds | 0.1 | 0.1 | 0.7 |
| pulse | 11 of 11 | holds | never | 31 | never |
| quiet-ends | 11 of 11 | holds | never | 14 | never |
| rolling-pause | 11 of 11 | holds |  |  |  |
| rolling-upgrade | 11 of 11 | holds |  |  |  |
| room-to-spare | 11 of 11 | holds | 0.1 | 0.2 | 2.2 |
| siege | 11 of 11 | holds | 0.1 | 0.2 | 2.3 |
| split | 11 of 11 | holds | 0.1 | 35 | never |
| stale | 11 of 11 | holds | never | 9.3 | never |
| stay-home | 11 of 11 | holds |  |  |  |
| stutter | 11 of 11 | holds | never | 31 | never |
| visit | 11 of 11 | holds |  |  |  |

- On 200 seeds, `edge-of-life` calls a sound segment `lossy` on 3.
- `harrowgate` and `flood` were last simulated a few changes earlier, on one seed. `flood` held. `harrowgate` had one false `lossy`, and 0.8% control against 0.5%.

## 640 processes on one machine

*Of the second version, and not repeated since.* `tally lab run` with each file's own seed, on 32 cores, at fd170ff and bb59a2c in turn, three times each. **Every run misses a limit**, and both
versions used all the cores for `harrowgate`. None blamed a correct router or split an epoch.

| | `harrowgate`, bb59a2c | `harrowgate`, fd170ff | its limit | `flood`, fd170ff | its limit |
|---|---|---|---|---|---|
| bypass, s | 1.0 to 2.0 | 1.1 to 2.8 | 2 | 0.1 to 0.6 | 3 |
| excluded, s | 1.6 to 2.8 | 1.9 to 3.5 | 2 | 0.7 to 1.0 | 3 |
| named, s | 4.2 to 5.9 | 7.3 to 7.8 | 5 | 4.9 to 9.3 | |
| outage, s | 1 to 2 | 2 to 4 | 1 | 2 to 4 | 0 |
| all packets lost | 18 to 23% | 39 to 41% | 8% | 2.0 to 3.6% | 0.3% |
| control | 0.37 to 0.38% | 0.82 to 0.86% | 0.5% | 1.02 to 1.23% | 1% |
| packets/s a router | 14,900 to 16,000 | 11,100 to 11,600 | 19,000 | | |
| sound, but `lossy` | 0 | 0 to 1 | 0 | 0 | 0 |

The first version's other results are on this page at bb59a2c.
