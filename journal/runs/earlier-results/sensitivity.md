# Time to bypass, against the victim's rate and the drop rate

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `scripts/bench sensitivity` at commit 534a0d5, in the simulator: `one-customer.yaml` with 1,000 packets/s a router.
Seconds from the first harmful packet until the attacker harms no more *and* every correct router has excluded something
that holds it; the worst of two seeds. Where only the harm ended, that time is in brackets. "Never" is not within the 90
s of the run.

The lines for `none` and `lie` nearly coincide. **Under `congestion`, from 500 packets/s up, the harm does not end**, even
at a drop rate of 20%. The far end of the busy link bears the excuse out, and [no detour fits](unpunished.md) so many
packets of 400 bytes. As published in b2005c6, such a victim was moved within 5 s from a drop rate of 2% up.

The threshold judge's figures are kept from that page, and are of one seed. It also excludes correct segments here, and
some of its times are luck.

![Time to bypass](sensitivity.svg)

| victim's packets/s, 2% dropped | Tallymesh, cover: none | Tallymesh, cover: lie | Tallymesh, cover: wire | Tallymesh, cover: congestion | threshold judge, cover: none |
| --- | --- | --- | --- | --- | --- |
| 5 | 0.88 | 0.88 | 10.35 | 10.35 | 66.03 |
| 15 | 0.57 | 0.57 | 9.84 | 9.84 | never |
| 50 | 0.51 | 0.51 | 4.46 | 4.46 | never |
| 150 | 0.51 | 0.51 | 4.32 | 4.32 | 33.91 |
| 500 | 0.50 | 0.58 | 2.88 | never | never |
| 1500 | 0.90 | 0.90 | 2.71 | never | never |
| 5000 | 0.65 | 0.65 | 3.54 | never | never |

| % dropped of 500 packets/s | Tallymesh, cover: none | Tallymesh, cover: lie | Tallymesh, cover: wire | Tallymesh, cover: congestion | threshold judge, cover: none |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 0.49 | 0.49 | 4.82 | never | never |
| 0.2 | 0.70 | 0.70 | 8.73 | never | never |
| 0.5 | 0.49 | 0.49 | 3.54 | never | 70.23 |
| 1 | 0.55 | 0.55 | 3.50 | never | never |
| 2 | 0.50 | 0.58 | 2.88 | never | never |
| 5 | 0.52 | 0.62 | 2.52 | never | 60.52 |
| 10 | 0.60 | 0.60 | 3.08 | never | 60.57 |
| 20 | 0.60 | 0.60 | 2.71 | never | 65.42 |

- Tallymesh: correct routers were blamed in 0 of 120 runs, and **25 broke a promise**. In 19, all under `congestion`, the
  harm never ended. In six the victim was out for 6 s though it had a sound path: five under `wire`, one under `congestion`.
- A bypass is no cure where no detour fits: in 66 runs the victim got under half for 30 s or more.
- threshold judge: correct routers were blamed in 14 of 15 runs.
