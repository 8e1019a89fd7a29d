# 0.4.0 on slow hosts

A tester ran f5a8072e as 640 processes. No run blamed a correct router, or disputed an epoch. The lab's routers have a `batch_ms`, which turns `slow_down` off, and no control thread. So these runs do not show what routers with default settings do.
The bugs are [slow-hosts-collapse](../bugs/open/slow-hosts-collapse.md) and [collapse-at-640](../bugs/open/collapse-at-640.md).

## On 40 machines

The question: which of Harrowgate's misses on 32 cores remain when the routers have CPU to spare? One machine cannot say, as the mesh fills it.

`tally lab bundle SCENARIO --place-by-load --mtu 60000 --datagram-bytes 32000`, on virtual machines of 4 cores (EPYC, family 25). The median one was about 35% busy at rest. No fault was planned, but the hypervisor took 40 to 60% of the time of a few.

| scenario, seed | bypassed, s | excluded, s | named, s | outage, s | lost, % | sound, but `lossy` or `unstable` | not sealing |
|---|---|---|---|---|---|---|---|
| harrowgate 38222 | 1.4 | 1.8 | 2.2 | 1 | 7.3 | 105 | 0 |
| harrowgate 59373 | 0.44 | 0.72 | 2.6 | 8 | 15 | 202 | 1, by the lab's check only |
| harrowgate 4711 | 0.48 | 2.4 | 2.6 | 4 | 16 | 241 | 1 |
| site-lost 55142 | 1.8 | 2.4 | 2.4 | 2 | 7.7 | 6 | 0 |
| site-lost 72231 | 6.4 | 5.0 | 64 | 26 | 20 | 183 | 27 |

Most of those verdicts cross a hub on a slow machine. The last run had not recovered 40 s after its sites were back. Two other maps of about 700 routers delivered about 30%.

## On one machine, cut into hosts

The tester's own script cut 32 quiet cores into 16 hosts, and took half of the time of three. Harrowgate ran with `--pps 11000 --dead-time-ms 250`, and rests in 16 cores so.

| seed | slow hosts | excluded, s | outage, s | lost, % | not sealing |
|---|---|---|---|---|---|
| 4711 | none | 1.1 | 2 | 4.0 | 0 |
| 4711 | throughout | never | 54 | 40 | 547 |
| 20271 | until second 35 | 16 | 29 | 24 | 0 |
| 30882 | the same | 19 | 27 | 24 | 0 |
| 41993 | the same | 25 | 29 | 32 | 0 |

The mesh is back some 15 s after the slowness ends. On the last three seeds the first version never excluded some attacker, and lost 26 to 44%.

## On one quiet machine

`tally lab run examples/scenarios/harrowgate.yaml` on 32 cores. No run met every limit.

| seed | the cores waited for their host, s | bypassed, s | excluded, s | named, s | outage, s | lost, % | control, % | packets/s |
|---|---|---|---|---|---|---|---|---|
| 20271 | 33 | 0.48 | 1.31 | 2.24 | 1 | 11.2 | 0.58 | 17,641 |
| 30882 | 8 | 0.39 | 0.99 | 1.57 | 2 | 4.1 | 0.49 | 18,964 |
| 41993 | 100 | 0.76 | 1.69 | 2.82 | 2 | 23.8 | 0.64 | 14,998 |
