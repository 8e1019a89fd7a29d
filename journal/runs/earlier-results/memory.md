# Memory of 640 routers over 30 minutes

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

Harrowgate at its full rate, with its five attackers (seed 8), as real processes of `f5b3acb` on 16 virtual machines of
8 cores. One run. Each figure is of the routers' largest resident size within five minutes, sampled every second.

| MB, in minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | growth after the second period | limit |
|---|---|---|---|---|---|---|---|---|
| median router | 33.2 | 33.3 | 34.1 | 34.3 | 34.4 | 34.3 | 2.9% | 64 |
| mean | 38.5 | 38.6 | 39.5 | 39.7 | 39.8 | 39.8 | 3.1% | |
| largest | 165.5 | 169.5 | 177.6 | 175.6 | 179.6 | 175.6 | 3.6% | 256 |

The benchmark calls growth of up to 5% flat. Most of this came in the third period, which held the worst burst of link failures.
Datagrams here hold 32,000 bytes; [on one machine](harrowgate-lab.md), with 9,000, routers are smaller.

**What else the run showed.** The checks of all five promises held, and no correct router was accused. But the
scenario's own limits, which are meant for 75 s on a sound network, were missed:

- Links failed falsely in about ten bursts, mostly between two machines at a time, as if a tunnel had stalled. One machine
  also lost a sixth of its CPU to its host. Three of the bursts left **56 `lossy` verdicts** on correct routers' links,
  each lifted after its probation. A stream got under half for 3 s, and control came to 0.56% of the data.
- **Queues lost 11 to 15% of all packets throughout, once the five attackers were excluded.** Routing
  [does not find the room that there is](../../replaced/scale.md#why-seed-8-loses-a-tenth).

To repeat on one machine with 32 cores: `scripts/bench memory`. On several, as here:

```sh
scripts/bench memory --hosts ADDRESS,ADDRESS,... --place-by-load --mtu 60000 --datagram-bytes 32000 --out bundles
sh host0/start                              # on each host, its own bundle
scripts/bench memory --read host*/records
```
