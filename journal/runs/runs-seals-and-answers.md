# Trials of summaries, answers, dates, seals and the upgrade

A tester who wrote none of it tried these on real routers, for release 0.4.0: plain `tallyd` in network namespaces or on loopback, and the lab. All ran on three cores of a busy machine, once each. "0.3.0" is the same trial on that release.

## What was wrong

| find | outcome |
|---|---|
| A healthy mesh whose quorum lay beyond a link of 600 ms gave status 3 every time. 0.3.0 gave 0 | [Mended](../decisions/most-of-the-mesh.md#what-failed): `test_far_signers.py` |
| `tally pardon --file` is the way to check a pardon. Once the router had its new key, it said that the old keys were dead, though a router that was away lacked the pardon | It names those routers: `test_confirmations.py`. The status is 3 either way |
| On a host without NTP, a restart of `tallyd` within 25 s of `tally resume` forgets the word | The router asks again, so only the manual was changed |

## Silence and one failure

| trial | 0.3.0 | 0.4.0 |
|---|---|---|
| One cut (one way or both), pause or crash behind a link of 350 or 550 ms | 7 of 8 `unstable` | none of 8, nor of 8 at 110 and 250 ms |
| The same at the end of four links of 140 ms | 2 of 4 | none |
| 16 routers round one full link of 0.05 or 0.1 Mbit/s | 39 and 5 false verdicts | only its two ends are `congested` |
| `seed-91001657` and `inquiries-crowd-summaries` in the lab | both fail | both hold |
| A dropper that withholds summaries, on idle links of 0.035 to 100 Mbit/s | 36 s, in one trial | excluded after 17 to 36 s |
| The same, and it calls itself `congested` | | 16 to 35 s. `test_withheld_summaries.py` keeps this |

After a crash behind 550 ms, traffic is back 4 s after the restart, which is more than the lab allows. 0.3.0 fails that check too.

## Status 0

| trial | result |
|---|---|
| 13 routers, asked by up to 8 tools at once, through verdicts, restarts, reloads, orders, drains and a pardon | 695 answers, all with 0 |
| 24 routers with full links and two attackers; a ring of 24 with links of 80 ms | 228 answers, all with 0, the slowest in 2.4 s |
| 1, 4 or 5 of 11 are cut off, with f = 2 | The smaller side gives 3 at once. The larger gives 0, but for 6 of 11. `agree` never gives 0. `watch` warns within 3 s |
| 4 of 11 wake while the rest are paused | 3, and the page says "may be behind" |
| Up to 3 of 14 are paused, killed or rebooted, and miss a conviction or pardon, an order and a router's failure. One is asked from the moment it is back | 936 answers, all with 0, and none stale |
| A pardon or a rotation beside a router that is paused or has the old file | 3, with just that name |

Of the 936, 69 had the right content and status 0, and yet warned that the router was cut off. Its map had not come back when it was read.

## Dates

No date moved when all routers were killed, rebooted, booted an hour ahead, or stepped an hour on and two back. When one of five lost its disk, the dates given by all five moved by 20 ms at most.
A cut 16 s before an attack was not in `Hurt`. The packets on which it lost the reports are still in `untied_harm`, if the link has an end in the verdict.

## Without `tally resume`

A new mesh that was never resumed, with and without NTP, forwarded, obeyed a conviction within 0.3 s, wrote its evidence, and called a bad wire `lossy` after 10 s. It took orders and drains.
The alarm and `tallymesh_needs_resume` said what it lacked. With a router off, the word was refused until it named the mesh file.

## Seals

Nineteen links in a row went from 5 to 200 or 350 ms, 0.1 s before an attack. At 350 ms 0.3.0 sealed one epoch in two ways. 0.4.0 sealed all 44 alike in both.

## The upgrade

Eight routers of 0.3.0 held a conviction, a pardoned one, a `lossy` link, two orders, two lasting drains and a customer's counts.
They were restarted together; and in a second trial killed one by one over 24 s, with two hosts that had no NTP. Nothing was lost, no beginning or end moved, and no `tally resume` was needed.
The first mesh then kept all that through `tally keygen`, a reload, a reboot of every host, and a return to 0.3.0 and another upgrade. The demo convicts `kansas-city` 0.4 s after its attack begins.

## Not tried

A NOC over the network, the page in a browser, a live Prometheus, a real time service, a snapshot, a loss of unsynced writes, and more than 24 routers.
