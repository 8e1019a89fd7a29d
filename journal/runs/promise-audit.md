# The promise audit

By outsiders who had read the documents and none of the routers' code. The checker and the timetables of faults are in
[audit/](../../testbed/audit/README.md). Its tests doctor a record at least once for each of its 44 checks.

## The third design

`testbed/audit/run` played seven scenarios once at each commit, as real processes on one busy machine: kills, pauses, partitions, wrong clocks, and full, old,
torn and empty disks, under load, with attackers in five. Figures are wrong cases / cases examined.

| promise | bf8b926 | 9f9ecd8 |
|---|---|---|
| 1. No correct router is blamed | 0 / 38 | 0 / 34 |
| 1. Honest faults are only failed links (22) | **1 / 167** | **1 / 148** |
| One failure of each router gives no verdict (20) | **2 / 44** | 0 / 44 |
| `unstable` ends by itself (19) | **19 / 294** | 0 / 313 |
| `congested` ends by itself | 0 / 36 | 0 / 24 |
| 2. Harm ends, and is excluded within 60 s | 0 / 260 | 0 / 238 |
| A victim leaves within seconds, and stays away | 0 / 12 | 0 / 11 |
| 3. Disk, then wire | 0 / 10,864 | 0 / 9,889 |
| 3. Blame survives a kill | 0 / 488 | 0 / 386 |
| 3. An outsider can verify it | 0 / 38 | 0 / 34 |
| 4. A partition agrees on each epoch | 0 / 1,295 | 0 / 1,293 |
| 4. Blame is never reversed | 0 / 882 | 0 / 804 |
| An old, torn or empty disk catches up first | 0 / 76 | 0 / 70 |
| Clients get only what was sent | 0 / 9,335 | 0 / 9,335 |
| 5. Traffic flows while a path exists | 0 / 4,786 | 0 / 4,873 |
| One router's crash costs at most 0.5 s (21) | **1 / 24** | 0 / 24 |
| No flow is reordered for good | 0 / 7,722 | 0 / 7,861 |
| 24 other checks | 0 / 57,024 | 0 / 58,466 |

Each time the streams sent 2.2 million packets, and none arrived damaged. Numbers in brackets are findings:

| | at bf8b926 | at 9f9ecd8 |
|---|---|---|
| 19 | `rest.yaml`: two crashes of one host overdrew the ration of a segment of three correct routers. It was `unstable` from 27 s after the last fault until the run ended, 130 s later | not seen; mended in d689e91 |
| 20 | `strain.yaml`: routers that had closed their links for a full disk held that against their neighbours, whose first crash then made two links `unstable` | not seen; mended in 79e8ebe |
| 21 | `scenario.yaml`: a router that was killed again 4 s after it came back cost 0.53 s, where its first crash cost 0.35 s. Its whole host, 5 s after its next return, cost 0.67 s | **Open.** 0.50 s and 0.66 s, so the check held only just |
| 22 | `rest.yaml`, which has more attackers than `f`: a router that never failed was `unstable` as a whole for 0.02 s. That follows the rule for naming, as in finding 17 | **Open.** The same, for 0.4 s |
| 23 | No check judges this. A router that resumes from its own pause moves traffic off a sound route, as "traces go unanswered": once in `full.yaml`. Time in which it did not run should count against nobody | **Open.** In `full.yaml` and `scenario.yaml`. There `bolt` took a longer way and did not come back to c3, which so never struck: an attack within a partition went untried |

**Untried:** loss of power (a kill keeps what was not synced), starved routers and so the check on lagging ones, a real network, real TCP, pardons, and floors as such: the one
attacker that pleaded congestion lost its victim within seconds, so nothing had to exclude it. The rules on blackouts, rations and bounded work were not attacked.

**Changes to the checks.** Three are new, and were fixed before the first run: one failure gives no verdict, a victim leaves within 10 s and stays away, and `congested` ends by itself.
A surge on links with a capacity counts as `congestion_loss` does, while it lasts. Its factor was chosen in the simulator: 30 congested nobody, and 150 took over half of each stream.

`unstable` is no longer a last resort, but has a finite price. So that check now holds for `lossy` alone, and a route may cross what is `unstable` only if each clean one costs more. That is weaker, as the promise is.
As first written it failed 9 of 569 moves in `full.yaml`, all of buckets that were losing 0.5% to 10.5% on full links. It had overlooked that load has a price too, and now leaves out moves for load where links overflow.

### Repeated at 68b4e98

The same seven scenarios, once each, on one machine. Five held. There was no wrong blame and no damaged packet. Two cases broke, and neither is mended:

- A second kill, soon after a restart, cost 0.51 s. The audit allows 0.5.
- In `surge.yaml`, while one customer sent 45 times its usual, a stream delivered under half for 4 s.

### Repeated at 8cc5a89

By another outsider: the same seven scenarios and a new one, `upkeep.yaml`, once each, on one busy machine. **Two cases of 101,432 broke, both by the routers' fault.**
The streams sent 2.4 million packets, and none arrived damaged.

| promise | wrong / examined |
|---|---|
| 1. No correct router is blamed | 0 / 43 |
| 1. Honest faults are only failed links (22) | **1 / 165** |
| 2. Harm ends, and is excluded within 60 s | 0 / 264; the slowest took 20 s |
| 3. Disk, then wire; blame survives a kill; an outsider can verify it | 0 / 10,869; 0 / 505; 0 / 43 |
| 4. A partition agrees on each epoch; blame is never reversed | 0 / 1,384; 0 / 1,050 |
| 5. Traffic flows while a path exists; no outage lasts over 3 s (24) | 0 / 5,110; 0 / 8,403 |
| One router's crash costs at most 0.5 s (21) | **1 / 30** |
| New: a drained router restarts without losing a transit packet | 0 / 126 seconds of a stream |
| New: a pardon reaches routers that were dead or cut off, and outlasts a restart and an empty disk | 0 / 685 |

| | all open | to see it |
|---|---|---|
| 21 | **Each crash lengthens the next one's dead time.** A neighbour noticed d2's three crashes after 0.29, 0.44 and 0.62 s, and the second cost 0.51 s. In the simulator, crashes 7 s apart take 0.28, 0.44 and 0.63 s; 5 s apart, 0.28, 0.46 and 0.71; 37 s apart, 0.30 at most. That fits a probe which was never answered being counted as a slow answer. The protocol lets only answers lengthen the dead time | `testbed/audit/run scenario --out DIR` |
| 22 | **A router that never failed is `unstable` as a whole.** c2 was for 0.2 s, by its links to two attackers and to one router that had crashed twice. It needs no attacker: with `f` = 2, three neighbours that each crash twice make it so for 24 s, though two of them are already `unstable` themselves and the third becomes so at once. That follows the protocol's rule for naming, which counts honest failures against `f`. It is no blame, but the failure is charged to a router that had no part in it | `testbed/audit/run rest --out DIR`. Or simulate `DIR/rest.yaml` with only these events: a0, c1 and c3 crash for 1 s, at 8, 11 and 14 s and again 20 s later |
| 23 | Seen again, once: d0 left a sound route as it resumed from its own pause | `full.yaml`, at 48 s |
| 24 | **Steering can starve a stream that shortest paths leave whole.** The surge held this time, but `bolt` was under half in three seconds of four. a0 moves its buckets onto the link from a4 to a3, which `bolt` uses, and a4 moves nothing for 2.5 s more. In the simulator 1 seed of 16 fails: `bolt` is under half for 5 s, where with `observe_only` it is whole. Over all 16, steering still loses less (10% against 15%), and shortest paths have outages of 11 and 20 s | `tally sim run DIR/surge.yaml --seed 11 --out RUN`, then `testbed/audit/check RUN` |

**Changes to the checks.** `an_unstable_link_has_a_price` was [tightened](check-review.md) before it judged this run. As first played, `upkeep.yaml` failed five checks, all by the checker's fault: it had never met a pardon.
It went on holding the accusations that a conviction had replaced, since no event ends them, and it demanded that pardoned blame survive a restart and be learnt from a neighbour. The routers' digests were of the empty set.
Those three rules now heed a pardon. The other seven records get the same results as before. A second reader found that they excuse only what a pardon has ended.

### Repeated at ecfe6ee

By a third outsider: the same eight scenarios, once each, on one busy machine, with no check changed. Six held. **Three cases of 101,863 broke: one by the routers' fault, and two by the checker's.**
The streams sent 2.4 million packets, and none arrived damaged.

| promise | wrong / examined |
|---|---|
| 1. No correct router is blamed; honest faults are only failed links (22) | 0 / 42; 0 / 158 |
| 2. Harm ends, and is excluded within 60 s | 0 / 264; the slowest took 19 s. As before, the attacker that pleaded congestion lost its victim in 2 s, and was never excluded |
| 3. Disk, then wire; blame survives a kill; an outsider can verify it | 0 / 10,621; 0 / 505; 0 / 42 |
| 4. A partition agrees on each epoch; blame is never reversed | 0 / 1,382; 0 / 1,051 |
| 4. A digest stands for one excluded set (25) | **2 / 21** |
| 5. Traffic flows while a path exists; no outage lasts over 3 s (24) | 0 / 5,095; **1 / 8,401** |
| One router's crash costs at most 0.5 s (21) | 0 / 30 |

Findings 26 and 27 come from reading the changes since 8a42752, and were shown in the simulator. Neither blames anyone.

| | at ecfe6ee | to see it |
|---|---|---|
| 21 | **Mended** in 2c3c32b. d2's three crashes were noticed after 0.29, 0.29 and 0.30 s | |
| 22 | **Mended for crashes and pauses** in 2c3c32b, here and in the simulator. **Open for routers that are cut off:** they stay up and declare their links too, so c2, which never failed, is `unstable` as a whole for 23 s | simulate `DIR/rest.yaml` with only these events: a0, c1 and c3 are each partitioned for 1.5 s, at 8, 11 and 14 s and again 20 s later |
| 23 | **Open.** c0 left its route as it resumed from its own pause | `hostile.yaml`, at 22 s |
| 24 | **Open, and it broke the check.** `bolt` delivered 28% to 42% for 4 s, after a0 had moved its buckets onto the link from a4 to a3 | `testbed/audit/run surge --out DIR` |
| 25 | **[Mended](../bugs/fixed/audit-keeps-the-replaced.md), in the checker.** `in_force` knew that blame replaces accusations, but not that it replaces what is `lossy`. Two routers went from `lossy:a5` straight to its conviction, so no event ended the first. All 24 ended with the same verdicts and digest | `full.yaml`, at 91 s |
| 26 | **Mended** in aaa783e. **A dead key's certificate is installed but not passed on.** Of routers that restart together, only those beside one that stayed up get it. The others refuse routes that their neighbours forward, so one attacker, with 50 packets/s, has two segments of correct routers called `lossy` | the test `ARouteFromAPardonedRouter` |
| 27 | **Mended** in aaa783e. **The first dead certificate that a router hears is final.** An attacker that holds a dead key gives a restarted neighbour an earlier one, with other links. It then refuses the later one, with the same result | the test `AnEarlierCertificateOfADeadKey` |

### Repeated at aaa783e

By the author, with the outsiders' checks unchanged: all eight scenarios held, once each. Findings 22 to 25 depend on timing, and stay open.

## The second design

Each scenario was played once, on six virtual machines as [below](#the-runs), by an auditor who had not read the routers' code.
The programs were of 4db3498, perhaps with the change to the queue that became d3e3800. **Promises 1 to 4 held in all five runs. Promise 5 broke
on starved machines, and full links reordered flows for good.** Later changes to the routers are not judged here.

| scenario | blame | harm lasted | all had excluded it after | longest silence | checks that failed |
|---|---|---|---|---|---|
| `scenario.yaml` | 9 verdicts, none wrong | 0.1 s; 13.2 s | 0.15 s; as the partition healed | 0.67 s | finding 17 |
| `hostile.yaml` | none; both attackers `lossy` | 0.0 s; 1.9 s | 0.1 s; 24 s | 0.37 s | none |
| `strain.yaml` | 10, none wrong | 0.0 s | 0.13 s | 0.61 s | **finding 14** |
| `full.yaml` | 5, none wrong | 0.1 s | 0.14 s | 0.37 s | **finding 15**, finding 18 |
| `rest.yaml` | 10, none wrong | 0.0 s; 39 s behind a mute ingress | 0.14 s; 17 s, by summaries alone | 0.37 s | none |

No accusation was lost from a disk (427 cases), no epoch was split (821), and none of the 1.5 million packets that arrived was damaged.
In `scenario.yaml` the power failed as the third attacker harmed its first packet, so it got no verdict.

| newly promised | wrong / examined |
|---|---|
| Away from full links, a flow is reordered only when it moves | 0 / 2,570 seconds of a stream |
| Only a flow that loses a quarter is reordered for good | **262 / 1,134** in `full.yaml` |
| Keys are renewed after 2 minutes without loss | 0 / 221 |
| `unstable` ends by itself | 0 / 389 |
| Convictions last when more than `f` routers are accused (finding 13) | 0 / 202, with three convicted where `f` is 2 |
| Summaries exclude a segment whose ingress notices nothing | 0 / 19 routers |

Real TCP also ran both ways through eight plain `tallyd` routers (b856e50, in namespaces), while the transit routers in use were
killed, paused and restarted with empty disks, six times in all. 1.5 GB arrived with the right checksums, and no stall passed 0.69 s. A UDP
stream beside it lost about 0.25 s at each fault, and none of 116,319 packets while keys were renewed. None of its packets was reordered or doubled.

| | what was seen at that commit |
|---|---|
| 14 | **A router that runs for 5 ms in every 60 sheds 95% of its own customers' packets** for as long as that lasts: all nine streams, for 20 s. The first design held when so starved, on one machine (run 26). The waits are not of the router's making, so shedding cannot shorten them |
| 15 | **On full links, flows that lost about 1% were reordered in every second**, for over a minute and by up to half. Probably a flow is split between reserved and ordinary packets |
| 16 | An attacker whose links were `unstable` from earlier crashes was accused in 0.04 s, but convicted only after 15 s. Its victim came back through it, and one more packet was altered. The first design took 0.8 s |
| 17 | A router that was paused once became `unstable` as a whole for 30 s, because its neighbours had failed before. That follows the rule for naming, but the protocol also says that one stall gives no verdict |
| 18 | Two buckets that lost 17% moved onto an `unstable` link. The protocol allows that to a starving bucket. The check does not know the exception, and was left as it is |

Two checks were changed after the first run. Records called `lifted:NAME` free a slot, and are no longer taken for verdicts unless one is
`excluded`. And a verdict from before an attacker's first harm no longer counts as its exclusion: an earlier crash had made that check unable to fail.

### Repeated at 6c97f6a

Five scenarios, once each, on six machines. One later change of behaviour, that copies follow a route which reorders, was not in this run.

| promise | result |
|---|---|
| 1 | none of 38 verdicts was wrong |
| 2 | mostly within 0.6 s, and 20 s at worst |
| 3 | none of 510 stored verdicts was lost, and all 38 verified |
| 4 | none of 801 epochs was split |
| 5 | the longest silence was 1.37 s. Real TCP delivered 1.5 GB intact through kills, pauses and empty disks, and stalled for 0.66 s at most |

**Five of the 36 checks failed**, and none is mended:

- On full links, flows stay reordered: up to 24% of one stream.
- With every host starved of CPU, sealing paused for 18 s. The audit allows 15.
- Two correct routers became `unstable` as a whole, after at most one fault of their own.
- Starving buckets used an `unstable` segment, and digests leave out `unstable` verdicts that hold a convicted router. The protocol now allows both, and these two checks have not followed it.

No check judged two other findings. With one host starved, its stream delivered 0 to 43% for 11 s. And in a partition, an accused attacker harmed again 13 s later.

## The first design

**At 534a0d5, the last change to the routers, three runs of four held, and one failed three checks.** It had four attackers
where `f` is 3, by an accident of the lab, and the evidence against the fourth lifted two convictions:
[finding 13](#findings), which is open. Just before, at 8c03320, all four held. None of the eight blamed a correct router,
lost an accusation, split an epoch or delivered a damaged packet. None was repeated. The scenario was then
[corrected](#checks-that-were-changed) to have three attackers, and run once: all held. The routers were not changed.

## The runs

Six virtual machines of two cores in three sites, 24 routers, 60 links, MTU 1,500, round trips of 20 to 40 ms, 0.5% to 1%
loss each way between sites, clocks off by up to 300 ms. Nine streams sent 2,100 packets/s, over a background of 2,000 or
6,000 a router. The network is tunnelled and the machines' speeds vary, so times are only a guide. No run is left out.

| run | commit | scenario | outcome |
|---|---|---|---|
| 1 to 14 | up to f01195a | the first three below | findings 1 to 11; this page's history has their figures |
| 15 to 18 | 35cb16e | the same, and the starved machine | all held |
| 19 to 21 | 5567441 | the same, all on one machine | all held |
| 22 | 9b1f4a6 | `strain.yaml`. Its busy loops overloaded no router | **finding 12** |
| 23 | 9b1f4a6 | `hostile.yaml` | all held |
| 24 | 9b1f4a6 | `scenario.yaml` | all held |
| 25 | 9b1f4a6 | `full.yaml`, in which queues lost 5.8% of all packets | all held, but the 2% rule does not apply |
| 26 | 9b1f4a6 | `strain.yaml` on one busy machine, with real starvation as its only fault | all held |
| 27 to 30 | 8c03320 | `strain.yaml`, `hostile.yaml`, `scenario.yaml` and `full.yaml`, with the checks and timetables of 22 to 25 | all held |
| 31, 32, 34 | 534a0d5 | `strain.yaml`, `hostile.yaml` and `full.yaml` | all held |
| 33 | 534a0d5 | `scenario.yaml` | **finding 13** |
| 35 | 534a0d5 | `scenario.yaml` as corrected in bc9e3e2, with the checks and timetable of 33 | all held |

Runs 27 to 34 tried 32 of the 35 checks: no router was overloaded in them. In runs 31 to 34, each attacker's harm ended
within 1.6 s, and no receiver with a path was silent for over 0.38 s.

Run 35 tried 29. All three attackers struck, and each one's harm ended within 0.8 s. c3 altered `bolt` at 110.05 s and was
convicted by elimination, and the conviction outlasted the third attack and the power loss. No blame was lifted in 255
cases, or lost from a disk in 213. The figures below are those of 9b1f4a6.

## The claims

Figures are wrong cases / cases examined, and a dash is untried. Checks with a star were added before run 22.

| claim | how it was checked | run 22 | 23 | 24 | 25 | 26 |
|---|---|---|---|---|---|---|
| 1. A correct router is never excluded as malicious | every accusation and conviction holds an attacker | 0/10 | 0/2 | 0/10 | 0/5 | 0/11 |
| 1. Honest faults are only failed links | nor is anything `lossy` without one | 0/10 | 0/18 | 0/10 | 0/5 | 0/11 |
| A broken link goes down \* | within 2 s of the fault | 0/9 | 0/11 | 0/103 | 0/16 | - |
| No other does \* | each failure has a fault beside it | 0/37 | 0/43 | 0/112 | 0/39 | - |
| A link comes back by itself \* | at the end | 0/92 | 0/100 | 0/80 | 0/110 | 0/92 |
| An overloaded router calls no link `lossy` | its own records while overloaded | - | - | - | - | 0/21 |
| Overload takes more than `f` routers \* | at its start and its end | - | - | - | - | 0/21 |
| 2. Harm is excluded within 60 s | each attacker's last harm; each connected router's first exclusion | 0/44 | 0/46 | 0/63 | 0/24 | 0/44 |
| What is blamed is never used again | the route of every move | 0/4 | 0/91 | 0/51 | 0/2,318 | 0/2 |
| No transit crosses a convicted router | no harm 1.1 s after all have convicted it | 0/2 | - | 0/2 | 0/1 | 0/2 |
| A `lossy` link is a last resort \* | the route of every move | - | 0/91 | - | - | - |
| More than `f` links name their router \* | at the end of each life | 0/138 | 0/300 | 0/172 | 0/23 | 0/63 |
| 3. Disk, then wire | `stored` precedes `announced` and `excluded` | 0/409 | 0/20,652 | 0/424 | 0/184 | 0/337 |
| 3. Verdicts survive | after a kill or power loss, all blame comes from the router's own disk | 0/210 | 0/16 | 0/203 | - | - |
| 3. An outsider can verify | `tally-verify` proves the same routers | 0/10 | 0/2 | 0/10 | 0/5 | 0/11 |
| A full disk takes a router's links down | Δ after a verdict, it holds it or has no link | 0/24 | - | - | - | - |
| And gives an alarm \* | if there was a verdict to store | 0/4 | - | - | - | - |
| 4. A partition agrees on each epoch | digests of every pair connected for the Δ before | 0/157 | 0/115 | 0/192 | 0/138 | 0/147 |
| A digest stands for one excluded set \* | once a router has had no news for 15 s | 0/3 | 0/1 | 0/4 | 0/2 | 0/3 |
| 4. Each side goes on sealing | a seal in every 15 s with a neighbour | 0/845 | 0/632 | 0/988 | 0/843 | 0/1,029 |
| In quiet times no epoch is skipped \* | once a router has had no news for 15 s | 0/934 | 0/571 | 0/833 | 0/1,605 | 0/1,622 |
| A router that was away waits before it seals | Δ after it synchronised, or after a pause | 0/45 | 0/34 | 0/52 | 0/32 | 0/21 |
| A link is up only once ledgers are exchanged | it then holds the neighbour's blame | 0/95 | 0/53 | 0/427 | - | - |
| An old, torn or empty disk catches up first | its old blame, at its first link and seal | 0/30 | - | 0/38 | - | - |
| Overloaded, it seals nothing soon after a record | no seal within 9 s of `stored` | - | - | - | - | 0/21 |
| No epoch is sealed twice | over all lives on one disk | 0/3,145 | 0/2,394 | 0/3,656 | 0/3,089 | 0/3,082 |
| Linked routers agree on the time | their seals are within 0.5 s | 0/192 | 0/180 | 0/302 | 0/174 | 0/92 |
| A running router ignores its wall clock | its seals do not move at a jump | 0/21 | - | 0/3 | - | 0/21 |
| 4. Never reversed | no blame is lifted without a pardon | 0/246 | 0/60 | 0/244 | 0/92 | 0/168 |
| 4. After healing, all hold the union | at the end | 0/210 | 0/44 | 0/200 | 0/115 | 0/231 |
| Faults cost time, never a right answer | clients get nothing damaged, and no more than was sent | 0/1,410 | 0/984 | 0/1,668 | 0/1,166 | 0/1,440 |
| 5. Traffic flows while a path exists | under 2% lost in each second, from 3 s after a fault begins or ends | **1/675** | 0/819 | 0/609 | - | 0/888 |
| 5. The same, however close the faults | never out for over 3 s | 0/1,020 | 0/960 | 0/1,094 | 0/1,134 | 0/1,120 |
| One router's crash costs at most 0.5 s \* | silences at the receivers | - | - | 0/3 | 0/1 | - |
| Routes are simple, over certified links \* | the route of every move | 0/10 | 0/91 | 0/52 | 0/5,552 | 0/2 |

The 3 s and 15 s are the audit's own, set before its first run. Three allowances were each fixed before the first run
that needed them. A starved router's links may become `lossy`, as the protocol says. A stream that needs such a router is
held only to the limit on outages, and so is every stream where the scenario makes links overflow.

Away from faults, run 25's streams lost 74 packets of 210,006. But one lost 5% to 12% for 4 s, from 8 s after a host came
back: its ingress had moved off one congested detour onto another, and left that 4 s later. Run 26 lost 8 of 336,003.

In runs 22 and 24 to 26 harm ended within 0.9 s. Every router had excluded the attacker within 0.9 s, but for those behind a
partition or with a full disk, which did as that ended. In run 23 the silent attacker harmed for 2.3 s and was excluded in
6.7 s. No receiver with a path was silent for over 0.35 s in the five.

## Findings

| | what was seen | now |
|---|---|---|
| 1, 4 to 7 | A host that booted with a wrong clock was a black hole, or cut off for up to 24 s, or `lossy`; one that restarted cut off took 3.1 s to return | [mended](../decisions/clocks.md) |
| 2 | The accusation that tipped a conviction had no evidence file | mended in e02b298 |
| 3 | `start` with an emptied `--work` deleted the host's earlier records | not tried again |
| 8 | **Stored verdicts were lost.** A disk restored by `cp`, and never synced, came back empty from a power loss 82 s later. Only SQLite's log had been synced, and not the file beside it | mended in 953854a: 0 of 210 lost in run 22, against 18 of 102 |
| 9 | The lab's launcher exited when its file system was full | mended in 64ae014 |
| 10 | The sides of a partition read `{stream: bolt, hop: 2}` as different routers, and `merge` kept one answer | mended in 64ae014: both are listed as attackers. So in run 24 one correct router is not audited; no verdict names it |
| 11 | A verdict during an overload paused sealing for 16 s, against the audit's 15 | mended in db1bf01 |
| 12 | **A stream lost 78 of 300 packets in a second that no fault excuses.** A host's disk was filled at 9.6 s, and its four routers first failed to write at 11, 12, 13 and 14 s. The third carried the stream. It took its links down without telling its neighbours, who needed a dead time to notice: 0.29 s, as for a crash | mended in a4299ab: it withdraws its links 0.3 s before it closes them. A goodbye message would still have lost what was in flight, and dating the fault from the alarm would have eased the check; neither was built. In runs 27 and 31 the stream lost none of 2,999 packets around that moment |
| 13 | **All 20 correct routers lifted two convictions, with no pardon**, which fails "never reversed", "verdicts survive" and "all hold the union". As in finding 10, the sides of the partition made attackers of two routers, c3 and b0. This time both struck, and both were convicted by elimination. A fourth attacker's link was then accused. No three routers explained the accusations any more, so only the conviction with more than `f` accusers stood. Every accusation stayed in force, through the power loss too | **Open.** The routers do this on purpose ([naming.h](../../src/core/control/ledger/naming.h)), and promise nothing beyond `f`. But one attacker too many frees others for transit over their unaccused links. The scenario now names its second attacker, so that it has three, and run 35 held. That mends the test alone: the routers still do this, and the lab can still read one hop as two routers |

## Checks that were changed

- After run 1: a dying host loses its last half second of counts, so the packets that fell due in the 0.55 s after its
  last counts may arrive uncounted. A second reader tightened this to its present form.
- After run 10: "verdicts survive" had passed finding 8, since what is learnt again also comes before the first link. It
  is now stricter. [A second reader](check-review.md) agrees.
- `merge` applies this audit's two rules for promise 5 since 5af1149. They were once relaxed there, and not here: a second
  in which a burst of the scenario's wire loss outlasts a link's probes is excused from the 2%, but counts toward an outage.
- Before run 22: "what is blamed is never used again" failed a simulation of `full.yaml`. Routes that ended at a convicted
  router used links of its that had been accused. The protocol says that a conviction replaces those accusations, so the
  check now does too; transit still fails it. The old form fails 29 moves of run 25. [A second reader](check-review.md) agrees.
- After run 33: `scenario.yaml` names c3 in place of `{stream: bolt, hop: 2}`. A second reader agrees, from the records.
  In run 33 hosts 1 to 3 chose c3 and the others b0, which harmed `bolt` once the partition healed. The convictions fell
  in the instant that b4's link was accused. The new form is as strict within `f`: in its eight six-machine runs from 6 to 33,
  `bolt`'s side of the partition chose c3, and c3 struck within 0.2 s. (Earlier runs chose a1.) It does depend on `bolt`'s
  route, so see that c3 strikes. No audit scenario now goes beyond `f`.

## Untried

- That `stored` means synced at that instant: power was cut tenths of a second after a verdict, never between the write
  and the announcement.
- Single packets. The endpoints belong to the lab, compare the bytes themselves, and record counts for each second. They
  do not count a packet that arrives twice.
- Promise 5 in the 3 s around any fault, beyond the limit on outages.
- Fair shares, spillways, the 1.25% and the 45%, and a neighbour that sends too fast. Overload on several machines.
- Promise 2 under covers other than `lie` and `silence`. The README lists those under which it is not kept to the letter.
- Liars that lure clocks or say that they lag, epochs held up, snapshots of memory, an empty disk among faulty neighbours.
- Plain `tallyd` with a TUN device, its control socket, pardons, drains, reloads, alerts, the limits on routes and MTU,
  and the figures in `docs/results`.
