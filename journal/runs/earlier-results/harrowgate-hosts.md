# Harrowgate on several machines, with one of them lost

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

`tally lab bundle examples/scenarios/harrowgate.yaml --place-by-load --mtu 60000 --datagram-bytes 32000 [--pps N]`, as
in [lab.md](../../../docs/operate/lab.md#several-machines), on virtual machines of 8 cores joined by tunnels, whose speed varies. One machine
loses power 18 s in, as the third of five attackers begins. It holds routers in the middle of the continent, and no end of a
stream. Every run is listed, in seconds; the scenario's limits, which allow for no lost machine, are in the last row.

| machines | packets/s offered | routers lost | commit | bypass | excluded | named | longest gap | under half | sound links `lossy` | control | packets/s forwarded |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 20,000 | 40 | 8c03320 | 0.86 | 0.94 | 2.4 | 0.71 | 1 | 0 | **0.73%** | **17,935** |
| 16 | 20,000 | 40 | 8c03320 | 0.80 | 0.85 | 2.9 | 0.73 | 1 | 0 | **0.87%** | **17,894** |
| 16 | 20,000 | 40 | 8c03320 | 1.63 | 2.79 | 4.0 | 0.98 | 1 | **26** | **1.5%** | **17,545** |
| 16 | 20,000 | 40 | 9b1f4a6 | 0.69 | 0.82 | 3.0 | 1.48 | **3** | **108** | **3.7%** | **16,173** |
| 16 | 20,000 | 40 | 9b1f4a6 | 0.76 | 0.84 | 3.4 | 0.82 | 1 | 0 | **0.80%** | **17,938** |
| 16 | 20,000 | 40 | 8e16e7d | 0.77 | 1.78 | 3.9 | 0.76 | **2** | 0 | **0.87%** | **17,915** |
| 16 | 20,000 | 40 | 8e16e7d | 0.59 | 0.78 | 2.2 | 0.82 | 1 | 0 | **1.1%** | **17,859** |
| 12 | 20,000 | 51 | 8e16e7d | 0.70 | **5.67** | 6.2 | 2.71 | **5** | 0 | **1.4%** | **16,270** |
| 8 | 12,000 | 86 | just before 8e16e7d | 0.90 | **6.38** | 10.8 | 4.88 | **7** | **1** | **1.8%** | **9,027** |
| 6 | 12,000 | 93 | just before 8e16e7d | **6.21** | **7.86** | 7.9 | 2.84 | **5** | 0 | **1.6%** | **9,373** |
| 6 | 12,000 | 93 | earlier | 0.95 | 1.51 | 4.0 | 1.22 | **3** | **4** | **1.5%** | **9,040** |
| 8 | 12,000 | 86 | earlier | 2.54 | 2.92 | 4.4 | 1.65 | **5** | 0 | **1.4%** | **9,143** |
| 6 | 12,000 | 93 | earlier | **5.17** | **5.66** | 6.6 | 2.00 | **4** | **1** | **1.4%** | **9,129** |
| 6 | 12,000 | 93 | earlier | 1.36 | 2.94 | **never** | 1.26 | **4** | **1** | **1.5%** | **9,311** |
| limit | | | | 5 | 5 | 30 | | 1 | 0 | 0.5% | 19,000 |

The checks of all five promises held in every run, and no correct router was accused or convicted. The earlier runs led to
[four mends](../../replaced/growth.md#a-machine-lost-during-an-attack). Hundreds of links fail falsely for a second or two after
the loss, while the remaining machines are short of CPU.

**Two of the five latest runs called sound links `lossy`.** Both had machines that were short of CPU.

- The 26 came 3 to 8 s after the loss, and 24 of them touch one machine. It had almost no idle time then, and its host had
  been taking up to 41% of its CPU.
- The 108 came in waves, most of them 17 s or more after the loss, and 92 touch one machine. That run was disturbed before any
  attack: routers logged a thousand link failures 5 to 10 s in, and a packet cost twice the CPU that it did in the next run. What the host took was
  not recorded, so the cause is not proven.

[The guard against overload](../../replaced/overload.md) did not prevent them. In the first case, routers that knew the mesh to be
overloaded still called links `lossy`.

To judge a run, `tally lab merge` the machines' records, and give the result to `scripts/bench harrowgate --read`.

With no machine lost, at an earlier commit, six machines at 10,000 packets/s met every limit but the rate and
control (0.57%).
