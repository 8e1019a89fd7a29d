# The last check of 0.4.0: what is new, and the upgrade

A tester who wrote none of the code listed what 0.4.0 promises anew, recorded real clients while routers failed, and upgraded a running mesh of 6ca0de75. No run is left out.
`promise-check` itself was run by someone else. Other work, and for most runs a whole gate, filled the machine: the load was 19 to 160 on 32 cores.

**No run lost confirmed data, leaked a packet, gave a wrong answer, blamed a correct router or split an epoch.** No run made anything `lossy`. The upgrade lost nothing.
[Three things did go wrong](#what-broke): one is mended, one was a known issue, and one follows from a documented rule.

## The list

It goes on from [the second list](../../testbed/promises/SECOND-LIST.md). Its limits were written before the record that they judge was read.
Each record is also judged by rows 1, 2, 5, 8, 9, 11 to 13, 15 to 21, 24 to 26, 30, 39, 40, 55, 65 and 66, whose checks are unchanged.

| id | the promise | where it is made | play |
|---|---|---|---|
| 125 | While `tallyd` is dead, and from a boot until it starts, no packet for the mesh leaves by a default or backup route | hosts.md | restarts, and all but the upgrades |
| 126 | Probes raise an alarm for the link on which a box drops them, and for no other, whatever routers fail | troubleshooting.md | features, stalls, floods |
| 127 | A case verifies, also after a loss of power. It counts 70 to 100% of what the box dropped, and no loss on a sound wire | the same | the same, blackout |
| 128 | With status 0, `trace` gives a path of real links, without a router that has been dead or convicted for 3 s. At rest it is the cheapest | the same | features |
| 129 | `whatif` gives the traffic of an edge that is to be lost within 25%, and exits with 3 while an edge is away | maintenance.md; incident.md | features |
| 130 | `diff` names just the routers that a roll-out has missed, and calls no silent router equal | mesh-file.md | features |
| 131 | After all hosts have rebooted, routers forward, but neither seal nor answer until one is given `tally resume`. `--dry-run` ends no wait | maintenance.md | blackout |
| 132 | No epoch is sealed before 20 s have passed | protocol.md | all but the upgrades |
| 133 | A verdict that a router has stored or announced outlasts a loss of power moments later, with either copy of the journal spoiled, and opens in 0.3.0 | maintenance.md | blackout, crash_back |
| 134 | A control thread that stands still for 0.1 or 0.18 s costs no packet, link or verdict | planes.md | stalls |
| 135 | A router with a thread that hangs for longer has only failed: nothing becomes `lossy`, and nobody is blamed | planes.md | stalls, stalled_witnesses |
| 136 | Floods of reloads, questions, new destinations and an outsider's datagrams cost other customers no packet, link or verdict | maintenance.md; protocol.md | floods |
| 137 | Over TLS the page serves its user, and a stranger only a refusal | monitoring.md | features |
| 138 | The page shows a conviction within 6 s, through all faults, and blames no correct router | the same | features |
| 139 | An upgrade keeps every conviction, order, drain, victim and evidence file. So do a lost disk afterwards, and the way back | the changelog; maintenance.md | upgrade, upgrade_by_reboot |
| 140 | It keeps a customer's counts to the packet, and they come back from the neighbours after a lost disk | the same; troubleshooting.md | the same |
| 141 | A drained router or link may be restarted or cut under load, with no loss and no verdict. A kept drain outlasts its disk | maintenance.md | drains |

## The method

The rig is that of `promise-check`: twelve plain `tallyd` routers in network namespaces, numbered UDP streams, and TCP transfers with checksums. Attackers are plain routers with its shim.
[This patch](last-check-0.4.0-outside.patch) adds the plays and checks. `testbed/promises/third-check BIN OUT PLAY` plays one, and `third-check OUT` judges it. The upgrades need `OLD`, the `build/bin` of 6ca0de75.

Except in the upgrades and `crash_back`, six links are probed, some routers have several threads, and each edge has a default route with a counter on it. A loss of power drops what an ext4 image has not synced. In `blackout` that counter is also shown to count once the discard routes are removed.
*Peak* load is 23,700 packets a second and 60 Mbit/s of TCP, with two threads for packets at a and p2. *Medium* is 4,700 and 20 Mbit/s, with two at p2.
Routers may add more, up to four. All twelve had a control thread, which the upgrades did not check. A thread is stopped with `ptrace`.

| play | load | what is done |
|---|---|---|
| features | peak | A NOC keeps asking `trace`, `whatif`, `diff` and the page. A box drops 2% of one link's probes, a roll-out stops halfway, and p1 alters 2% of acme's packets. Then ten routers in turn are killed, stopped, paused, cut off, or given an old, torn or empty disk |
| blackout | peak | All hosts lose power within about 50 ms of a conviction. Six get a copy of the journal overwritten. Each boots alone and is asked, and then the mesh waits for `resume` |
| stalls | peak | One control or packet thread stands still for 0.1 to 6 s. Then the control threads of two transit routers, and later of two edges, stand still for 88% of 40 s |
| stalled_witnesses | peak | Two attackers strike while correct routers' threads hang about 100 times, for 0.05 to 2 s |
| churn | medium | No attacker. The middle links are overfull, every router's threads keep stalling, and there are about 60 restarts and short cuts |
| floods | peak | 22 s each of reloads that change `threads`, questions, 20,000 new destinations a second at most, and replayed or altered datagrams. Then all four at once |
| restarts | two floods | An edge with backup routes by its uplink is killed or stopped, and reloaded, about 70 times |
| drains | peak | All eight core routers are drained and restarted in turn, on links of four widths |
| upgrade | medium | See [below](#the-upgrade). In upgrade_by_reboot the old routers are killed and their hosts reboot |
| crash_back | medium | An upgraded mesh loses power just after a conviction, and each router comes back alone as 0.3.0 |

In the tables, *load* is the machine's at a play's start and end. *Lost* includes all that was sent while its own edge was dead or cut off, or had no way. *Rows held* are those with at least one case.

## At 3bd4ff5f

These are the release programs, with the compiler's profile.

| play | load | cores | faults | commands | UDP packets sent | lost | rows held | rows broken |
|---|---|---|---|---|---|---|---|---|
| features | 76, 23 | 7 | 12 | 1,260 | 4,740,000 | 150,589 | 32 | none |
| blackout | 19, 88 | 7 | 6 | 256 | 3,080,019 | 198,811 | 26 | **18** (11 of 77) |
| stalls | 90, 160 | 7 | 19 | 434 | 4,858,500 | 744,797 | 19 | **21** (228 of 1375) |
| stalled_witnesses | 150, 87 | 7 | 105 | 367 | 3,555,000 | 181,966 | 25 | none |
| churn | 95, 68 | 4 | 61 | 226 | 705,000 | 74,016 | 15 | none |
| floods | 80, 52 | 7 | 5 | 1,156 | 3,792,000 | 0 | 17 | none |
| restarts | 62, 54 | 4 | 70 | 39 | 49,000 | 24,364 | 12 | none |
| upgrade | 76, 41 | 4 | 8 | 449 | 1,288,000 | 10,784 | 22 | none |
| upgrade_by_reboot | 89, 99 | 4 | 8 | 451 | 1,288,000 | 11,535 | 22 | none |
| crash_back | 49, 91 | 4 | 3 | 52 | 211,500 | 22,287 | 20 | none |

The attacker of `features` was convicted 0.2 s after its first harm. Among hanging witnesses the two took 0.2 and 1.2 s, and the last router knew after 4.2 s, when its own thread ran again.

## At 2f5810f5

Two changes came after the freeze: a drain's traffic takes a wider detour, and the control thread needs a spare core. These programs have no profile. They were built from a working tree just before those commits were made, and `tally` may lack the first.

| play | load | cores | faults | commands | UDP packets sent | lost | rows held | rows broken |
|---|---|---|---|---|---|---|---|---|
| features | 50, 56 | 7 | 12 | 1,237 | 4,740,000 | 153,565 | 32 | none |
| blackout | 46, 53 | 7 | 6 | 253 | 3,079,982 | 202,373 | 26 | **18** (11 of 76) |
| stalled_witnesses | 50, 50 | 7 | 98 | 354 | 3,555,000 | 511,926 | 25 | none |
| churn | 48, 52 | 6 | 61 | 223 | 705,000 | 99,912 | 15 | none |
| drains | 52, 59 | 7 | 20 | 296 | 3,555,000 | 0 | 18 | none |
| upgrade | 55, 56 | 6 | 8 | 449 | 1,288,000 | 11,322 | 22 | none |
| upgrade_by_reboot | 59, 47 | 6 | 8 | 451 | 1,288,000 | 10,788 | 22 | none |

`drains` reordered no packet of a single flow either. `stalls`, `floods`, `restarts` and `crash_back` were not repeated.

The tester also read both changes, and found no way to a wrong route or blame. Two small things remain:

- The usual routes are searched once for a whole spell of drains. Beside a drain that is kept for weeks, later routers, links and costs are not in them, so a detour may be wider or narrower than it should.
- A reload that raises `threads` to the number of cores keeps the control thread, and so presumably its cost, until a restart.

## The upgrade

A mesh of 6ca0de75, built by its `programs` preset without the profile, convicts p1. It is given two `avoid` orders, a `clear`, a kept drain and a link's drain. Then come the changelog's steps:
`tallyd --check`, a restart of all routers together, `tally resume` if the hosts have rebooted, `tally keygen` and a reload. Traffic runs throughout.
Every correct router is asked at each stage. All four runs above gave this:

| stage | the conviction, 3 orders, 2 drains and the victim | acme sent, and lost | its client's own count |
|---|---|---|---|
| 0.3.0 | held | 9,000 and 1 | 9,000 and 1 |
| 0.4.0 | the same | 9,000 and 1 | the same |
| after `keygen`, a reload and more traffic | the same | 12,000 and 1 | 12,000 and 1 |
| after the ingress and both drained routers lost their disks | the same | 12,000 and 1 | the same |
| back at 0.3.0 | the same | 0, with status 3, as the guide says | the same |
| 0.4.0 again | the same | 12,000 and 1 | the same |

Evidence that 0.3.0 exported verifies with the new `tally-verify`, the routers' evidence files are unchanged, and `tally diff` finds all eleven correct routers equal.

The packages of 6ca0de75 and 3bd4ff5f were built too, and installed one over the other in an overlay of the root, without systemd. `dpkg` took both from **0.3.0 to 0.4.0**.
A key and a store stayed in place, and `tallyd-discard.service` was enabled.

## What broke

| row | what the record shows | cause |
|---|---|---|
| 20 and 21, in the rehearsal's upgrade | After going back to 0.3.0 by the guide, IPv6 stopped for good at an edge, with no alarm | The host had its own black hole for the prefix, so 0.4.0 had left a discard route with the metric 2048. 0.3.0's route of that metric comes behind it. **Mended:** the guide now flushes those routes first, and IPv6 flowed in every later run |
| 18, in blackout | Nothing is sealed between the reboot and `tally resume` | [Known](../bugs/open/waits-for-the-operator.md), and what row 131 asks for |
| 21, in stalls | While the control threads of an ingress and an egress stood still for 88% of the time, the ingress's large streams lost 76 to 89%, and acme 3.5%. At medium load the largest lost 47% | The router counts as lagging, and sheds its own customers' packets, though its worker is free. planes.md says that it lags, but also "Packets flow". The same at two transit routers cost no packet. **Not mended** |

`tally whatif --lose y` lists y's own traffic as lost, but gives `lost_mbps` 0 and says that there is room. That is by design, and a script must add up `losses`.

## The rehearsal, at 0b67327b

That is the control thread's branch before it was merged, with no profile. The load was medium, except in the second `features`, only p2 had two threads, and four cores were shared with builds.

| play | load | cores | faults | commands | UDP packets sent | lost | rows held | rows broken |
|---|---|---|---|---|---|---|---|---|
| features | 53, 43 | 4 | 12 | 1,183 | 940,000 | 25,064 | 31 | **130** (107 of 107) |
| blackout | 44, 38 | 4 | 6 | 250 | 611,000 | 41,102 | 26 | **18** (11 of 77) |
| stalls | 33, 54 | 4 | 19 | 417 | 963,500 | 60,668 | 19 | **21** (59 of 875) |
| stalled_witnesses | 40, 49 | 4 | 100 | 334 | 705,000 | 74,150 | 25 | none |
| churn | 45, 37 | 4 | 61 | 229 | 705,000 | 87,182 | 15 | **21** (32 of 231) |
| floods | 38, 40 | 4 | 5 | 931 | 752,000 | 0 | 17 | none |
| restarts | 34, 42 | 4 | 74 | 39 | 49,000 | 25,232 | 12 | none |
| upgrade | 48, 36 | 4 | 8 | 449 | 1,288,000 | 16,309 | 19 | **20** (1 of 29), **21** (34 of 1470), **139** (1 of 172) |
| features, again | 38, 42 | 4 | 12 | 1,130 | 4,740,000 | 202,130 | 31 | **21** (105 of 1166) |
| stalled_witnesses, again | 38, 45 | 4 | 101 | 323 | 705,000 | 26,582 | 25 | none |
| upgrade_by_reboot | 38, 40 | 4 | 8 | 451 | 1,288,000 | 25,245 | 21 | **21** (14 of 1458) |

Row 21 broke in the second `features` and in `upgrade_by_reboot`, which ran side by side. Both meshes lost packets in the same seconds, and their routers said that they lagged, so we suppose that the cores were full.

The rest were faults of the new rig, which were mended before the runs above:

- A first `stalls` never began, since the rig's wait for links did not cope with probed links.
- Rows 130 and 139: the rig changed each router's paths behind `keygen`'s back, so `tally diff` rightly said that all differed. The paths are now in the mesh file.
- Row 21 in `churn`: its links are overfull throughout, but the record said so only for part of the play.
- Row 129 first read `lost_mbps`, and row 132 was first asked of 0.3.0 too. The table has the later judgements.

## Not tried

- Several workers. This release has one, whose packets up to four threads carry.
- More than twelve routers, real machines, long delays, wrong clocks, FRR or BIRD, several routing tables, `fallback_routes`, systemd, the container image and arm64.
- Attackers that collude, lie to `tally`, or attack the control plane with a router's key. Here they only drop or alter.
- Pardons and key rotations, with the control thread or across the upgrade.
- Probes across several boxes, so the naming of a hop. Here the box was the receiver's firewall.
- Whether `trace`'s figures are right, `whatif`'s forecasts of full links, and the page in a browser.
- That the new checks notice a falsified record, as `--doctor` shows for the earlier ones. No second reader has checked them.
