# The last check of 0.3.0: the testers' scripts, and an upgrade

A tester who wrote none of the fixes ran this on the release programs of 529ba299. Later commits were not run.
It had 16 of 32 cores on a machine that others loaded too: the load average was between 54 and 84 when looked at.

No bug whose page says "fixed" showed, but for three scripts that follow steps which the guide no longer gives. The upgrade
lost no conviction, order, drain or stored count. It moved the date of a conviction by 3 to 4 s.

## The testers' scripts

Each script plays one bug on real processes. Its control leaves the trigger out. "Broken" means that the script stopped before its check.

| scripts, unchanged | hold | show | broken |
|---|---|---|---|
| the 119 that were written against a01601c2 | 112 | 2 | 5 |
| their controls | 113 | 0 | 6 |
| the 74 of three later passes | 66 | 4 | 4 |
| their controls | 72 | 0 | 2 |

Fourteen of the 74 first failed to import a rig that has since left `tests/finds`. The table has their second run, with the rigs of 2e3519c3.

### Still open

| script | its page | what showed |
|---|---|---|
| [feigned-full-processor](../bugs/open/feigned-full-processor.md) | impossible | 13,657 of 27,000 packets were lost, and the only verdict was `congested` |
| [events-lost-in-a-crash](../bugs/open/events-lost-in-a-crash.md) | tried and failed | The events file had no word of the verdict |
| [check-passes-a-low-port](../bugs/fixed/check-passes-a-low-port.md) | tried and failed | The check passed |

Three more bugs are only partly fixed, though their scripts held: [verdict-missing-from-seals](../bugs/fixed/verdict-missing-from-seals.md),
[guard-forgets-its-answers](../bugs/open/guard-forgets-its-answers.md) and [long-link-one-cut](../bugs/fixed/long-link-one-cut.md). That says nothing of what remains of them.

### Fixed by another remedy, which the page names

Each of these gave the same result in a second run.

| script | unchanged | the remedy | with the remedy |
|---|---|---|---|
| [rollback-forgets-a-conviction](../bugs/fixed/rollback-forgets-a-conviction.md) | shows | The guide now keeps the state folders | Its control does that, and holds |
| [way-back-loops-own-customers](../bugs/fixed/way-back-loops-own-customers.md) | shows | The guide now puts back the saved `tallyd.yaml` | Its control does that, and holds |
| [no-way-back-after-disowning](../bugs/fixed/no-way-back-after-disowning.md) | shows | The guide takes the `disowned` lines out | Holds with the guide's command |
| [rotation-spoils-old-evidence](../bugs/fixed/rotation-spoils-old-evidence.md) | broken, as is its control | The rotation refuses until enough routers are asked | Holds when it asks all |
| [pardon-from-a-backup-moves-a-prefix](../bugs/fixed/pardon-from-a-backup-moves-a-prefix.md) | broken | `tally pardon` refuses the old folder | The refusal was seen. The steps after it were not run |
| [restore-adopts-a-forgery](../bugs/fixed/restore-adopts-a-forgery.md) | broken | The rotation refuses, and names the copied file | The refusal was seen. The steps after it were not run |

### Stale scripts

| script | unchanged | why | after the change |
|---|---|---|---|
| backup-revives-retired-key, orders-at-once-are-forgotten | broken, as are their controls | `tally key rotate` must now be given routers to ask | Hold with every router's socket, as do their controls |
| old-image-misses-convictions | broken | The same | Holds, as does its control |
| rotation-flaps-links, rotation-loses-a-pardon | hold, with broken controls | The same, and they take the refusal for a pass | Hold with the sockets and `--adopt`, as do their controls. The second also had `--despite-partition` |
| rotation-drops-certificates-in-use | holds, as does its control | It too takes that refusal for a pass | Holds with the sockets and `--adopt`, as does its control |
| adopted-pardon-kills-a-namesake | broken, as is its control | It asks three routers, and the rotation now wants all | Holds when it asks all |
| ospf-imports-a-dead-router | broken, as is its control | The import now needs the network LSAs too | Holds when it saves both kinds, as does its control |
| no-way-back-to-0.1.0 | broken, as is its control | The programs of 0.1.0 were missing | Holds with a build of d0ea2076, as does its control |

A first change of the three `rotation-` scripts gave `--adopt` no code. The tool refused that, so those runs proved nothing. In the runs above each rotation went through.

[saved-certificates-cover-a-dropper](../bugs/fixed/saved-certificates-cover-a-dropper.md) holds, as all six correct routers excluded the dropper within 7 s. Its victim has no other way, and lost 5,581 of 11,099 packets.

## An upgrade from 0.2.0

Eight routers of a01601c2 ran in network namespaces. Before the upgrade the mesh had:

- a router that was convicted of altering packets, and an exported file of its evidence;
- an `avoid` of a router and one of a link, a `clear`, and an `avoid` that had been undone;
- a drain with `--keep`, and the drain of a link;
- counts of two customers, with losses.

The tester followed [the guide](../../docs/operate/maintenance.md#upgrading) and the changelog: the new programs, `tallyd --check`, a restart of all routers, and `tally keygen`, which changed no file.
New traffic and a second restart came next. After each step, every router's verdicts, orders and drains, and each customer's packets sent and lost, were compared with those before.

| run | the restart | besides | all links up after | differences | the conviction's date moved by |
|---|---|---|---|---|---|
| 1 | SIGTERM, together | | 0.9 s | none | 3.7 s |
| 2 | SIGKILL, together | The convict had been pardoned and convicted again | 1.1 s | none | 3.1 s |
| 3 | SIGTERM, 3 s apart | Back to 0.2.0, and up again | 25.4 s | none | 3.8 s |
| 4 | SIGTERM, together | The second conviction of run 2, and the way back of run 3 | 0.9 s | none | 3.8 s |

In all four, no router raised an alarm, `tally agree` exited with 0, and the new `tally-verify` took the old evidence and a new export.
New traffic took the way round the convict, the avoided router and the drained one, and was added exactly to the old counts. Counts were not compared while the mesh was back on 0.2.0, which cannot read the new ones.

**The date.** `tally explain` gave the conviction's true time before the restart, and its epoch afterwards, as 23:30:55.308 and then 23:30:59.000.
[restart-redates-verdicts](../bugs/fixed/restart-redates-verdicts.md) says that a record of an earlier release has only its epoch. At 529ba299 neither its known issue nor the changelog names the upgrade as a cause.

### With traffic through the restart

Four routers carried about 190 packets a second of one customer, whose counts were asked for just before the stop. No run had a verdict, or a wrong or doubled packet.

| stop | the host sent | did not arrive | counted as sent | counted as lost | sent in the gap that the answer names | loss ended after |
|---|---|---|---|---|---|---|
| SIGTERM | 3,854 | 132 | 3,804 | 82 | 42 | 0.71 s |
| SIGTERM | 3,860 | 127 | 3,816 | 83 | 38 | 0.69 s |
| SIGTERM | 3,869 | 118 | 3,813 | 62 | 53 | 0.64 s |
| SIGKILL | 3,846 | 120 | 3,822 | 97 | 17 | 0.64 s |
| SIGKILL | 3,845 | 102 | 3,819 | 77 | 20 | 0.54 s |

The packets that were counted as lost, and those not counted at all, add up to those that did not arrive, within one. From 3 to 8 more went uncounted than the named gap holds, which is up to about 40 ms of traffic.
That was not traced. The sender also counts a packet that its host refuses for want of a route.

### Not tried

The Debian packages, systemd, FRR, NOCs, saved nftables rulesets, hosts with NTP, and an upgrade across a reboot.
