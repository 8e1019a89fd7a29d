# The manual's results before the last check of 0.4.0

*Each names its commit. [The last check](../last-check-0.4.0-speed.md) measured some of them again. Misses are bold.*

## Harrowgate

A carrier of 640 routers under attack, as 640 processes on 32 quiet cores of an AMD EPYC (family 25), which runs out of CPU in the attacks.
These are three runs of `tally lab run examples/scenarios/harrowgate.yaml` at 5ebefdb3, on the seeds 79025, 44799 and 13079, in which the host took up to 0.9 cores on average. No promise broke in any, but **only one met every limit.**

| | measured | the scenario's limit | our aim |
|---|---|---|---|
| bypassed, s | 0.20 to 0.72 | 2 | 0.3 |
| excluded, s | 0.72 to 1.2 | 2 | 0.35 |
| named, s | 1.4 to 2.4 | 5 | 1.3 |
| seconds in which a stream gets under half | 1 to **2** | 1 | |
| packets lost | 2.3 to 7.4% | 8% | 1.8% |
| packets lost outside the links' queues | 0.4 to 4.6% | | 0 |
| control traffic, as a share of data | 0.46 to **0.53%** | 0.5% | 0.4% |
| packets/s a router | **18,106** to 19,475 | at least 19,000 | 19,500 |
| cores, at rest; after the attacks | 22 to 27; 26 to 30 | | 16; 20 |

Bold figures miss the scenario's limit. Up to 59% of one victim's packets come out of order, as it fits no single safe link. [The journal](../../runs/harrowgate-0.4.0.md) has every run, beside earlier versions.

In one run of `site-lost` at that commit the host took over 4 cores on average. It **lost 50% of all packets, met only the limit on naming, and left one router not sealing.** No correct router was blamed.
On 20 cores, [after pauses of up to 6 s](../../runs/harrowgate-0.4.0.md#the-kick), **routers take 39 s or more to seal again,** against 10, and sound links can be excluded.

On a lab of these routers at 10,000 packets/s each, `tally trace` takes 0.9 s, `tally whatif --convict` 17 s, and the ranking of `tally whatif` 47 s.

On family 25 at 00c48ddc, `flood` **loses 1.4%**, against 0.3, and meets its other limits. On 12 cores Harrowgate sheds two thirds of its packets, but excludes in 1.1 s and names in 3.8, and nothing sound is excluded.
[The journal](../../decisions/the-dip.md#the-last-check) has every run of that commit, worse ones on a busy host, and earlier versions beside it.

In the simulator, which is never short of CPU, `harrowgate` and `site-lost` [met all their limits](../../decisions/short-forms.md#whole-runs) at 537a3897. At 0d33c3a5 `harrowgate` has [**0.52%** of control traffic](../../decisions/the-whole-storm.md#harrowgate).

## Detection

`scripts/bench scenarios --seeds 2 first-drop colluding-rewrite long-haul` at 29a459ec: the worst of three seeds, in the simulator, where the machine does not matter. All meet their limits.

| attack | bypassed, s | excluded, s | named, s | control traffic, as a share of data |
|---|---|---|---|---|
| one router drops 10% | 0.2 | 0.1 | 0.1 | 0.05% |
| two colluders rewrite payloads and frame others | 0.7 | 0.2 | 10.1 | 0.70% |
| two liars on routes of 64 routers | 1.2 | 1.0 | never | 0.98% |

On the last map no router has [the four witnesses](../../../docs/operate/lab.md#which-routers-can-be-named) that naming takes.

## One router's speed

`sudo scripts/bench line-rate --flood-seconds 10`, and for the first row `tcp --systems tallyd --links fast`, at cb7721d2, on 32 quiet cores of an AMD EPYC (family 25), over virtual cables.
The two rows of transit and the row of IMIX are of `sudo bench/line_rate.py --parts transit --rounds 1`, [run three times](../../runs/last-check-0.3.0-speed.md#transit) at 40ed82e4 on the same kind of machine.
Each figure is the median and range of three rounds. The *bare relay* moves the same packets with no protocol.
That processor lacks AVX-512, so hashing is slow on it: [the journal](../../decisions/line-rate.md) has the roofline.

| | measured | as a ratio | target |
|---|---|---|---|
| one TCP flow over four routers, default settings | 5.1 Gbit/s (4.8 to 5.5) | | |
| over three routers, one thread each | 2.5 Gbit/s (2.2 to 3.1) | **0.26** of the bare relay (0.24 to 0.30) | at least 0.55 |
| transit on one core, 1,400 bytes | 6.5 Gbit/s (6.2 to 6.7) | **0.37** of it (0.37 to 0.39) | at least 0.55 |
| IMIX of 200 customers to 20 egresses | 3.0 Gbit/s (3.0 to 3.3) | **0.19** of its rate at 1,400 bytes (0.17 to 0.19) | at least 0.35 |
| transit on three threads | 12.7 Gbit/s (11.7 to 13.0) | **1.9** times one (1.9 to 2.0) | at least 2.3 |
| idle round trip over three routers | 0.47 ms (0.47 to 0.55) | **1.7** times the bare relay's (1.7 to 2.6) | at most 1.3 |
| convicting a full router that drops or alters 0.1% of one customer's packets | 0.04 s at worst | | at most 2 s |
| verdicts on sound routers, in floods of each size | 0 | | 0 |

**Both targets against wireguard-go were missed** when they were [last measured](../../runs/earlier-results/line-rate.md). [Parallel circuits](../../decisions/circuits.md#details-from-the-manual) meet theirs.

## Failover

`sudo scripts/bench failover --repeats 5`, at cb7721d2 on the same machine. `tallyd` has its defaults, and FRR's OSPF has BFD at 3 x 50 ms.
1,000 UDP packets a second cross four routers of six, and a TCP flow writes as often. No interface goes down, as behind a switch. The longest gap at the receiver, in ms, as median / worst of five trials:

| fault | Tallymesh, UDP | TCP | FRR, UDP | TCP |
|---|---|---|---|---|
| a transit router is killed | 42 / 43 | 43 / 43 | 126 / 147 | 264 / 267 |
| it is paused | 42 / 43 | 42 / 43 | 129 / 148 | 267 / 269 |
| a link is cut | 42 / 42 | 42 / 43 | 135 / 162 | 267 / 272 |
| it is cut one way | 44 / 44 | 44 / 44 | 133 / 158 | 266 / 272 |

The target is half of FRR's median. FRR's kernel would go on forwarding, so its kill and its pause silence the whole host.

## A full table

`sudo scripts/bench full-table` at 0a15481, on eight quiet EPYC cores. With 1,000,000 IPv4 and 200,000 IPv6 routes an ingress took 138 MB, and stayed within 0.1 s of the kernel while `ip -batch` added, moved or deleted them all.
The slowest ping through it meanwhile took 11 ms. That is of an earlier version: a router now takes 40 MB before it has many routes, so allow 180.

## Forecasts

`bench/whatif.py examples/scenarios/room-to-spare.yaml --seed 7 --settle-s 30` at 220a851a, on a busy host: eight routers of 40 were drained in turn.
`tally whatif` missed the fullest link's load by 1 to 18 points. **It missed 79 of the 575 links that changed by over 10 points, and the worst by 70** (target: none). With 15 s to settle and another seed, it missed 118 of 504, and the fullest link by up to 54 points.
