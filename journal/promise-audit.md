# The promise audit

By outsiders who had read the documents and none of the routers' code. The checker and the timetables of faults are in
[audit/](../audit/README.md). Its tests doctor a record in 34 ways, at least one for each of its 24 checks.

**At 35cb16e every check held, in all four runs.** At f01195a and just before it, three of six runs had failed, for four
reasons: [findings 8 to 11](#findings). Each was mended, and a second outsider repeated those runs once, with the same
faults, timetables, traffic and limits.

The choice of routes was changed four times after that, and the exchange of ledgers once; the last two changes came after every run here. **5567441 was audited on one machine only**, with no power loss,
full disk or partition. What could be checked there held.

## The runs

Six virtual machines of two cores in three sites, 24 routers, 60 links, MTU 1,500, round trips of 20 to 40 ms, 0.5% to 1%
loss each way between sites, clocks off by up to 300 ms. Nine streams sent 2,100 packets/s, over a background of 2,000 or
6,000 a router. The network is tunnelled and the machines' speeds vary, so times are only a guide. No run is left out.

| run | commit | scenario | outcome |
|---|---|---|---|
| 1 to 8 | up to afaf531 | `scenario.yaml`, `hostile.yaml` | findings 1 to 7; this page's history has their figures |
| 9 | d283256 | `scenario.yaml` | all held |
| 10 | d283256 | `strain.yaml` | **findings 8 and 9** |
| 11 | d283256 | `strain.yaml` without the full and the old disk, in a vain try to overload it. It does not answer run 10 | all held |
| 12 | f01195a | `scenario.yaml` | **finding 10** |
| 13 | f01195a | `hostile.yaml` | all held |
| 14 | f01195a | `strain.yaml` on one machine, with starvation as its only fault | **finding 11** |
| 15 | 35cb16e | as run 14, on 32 cores with a load average of 25 to 39 | all held |
| 16 | 35cb16e | as run 10 | all held |
| 17 | 35cb16e | as run 13 | all held |
| 18 | 35cb16e | as run 12 | all held |
| 19 | 5567441 | as run 14, with a load average of 3 to 21 | all held |
| 20, 21 | 5567441 | `scenario.yaml` and `hostile.yaml` on one machine, with only the faults in those files | all held; 19 and 16 of the 24 checks had cases |

Run 10's busy loops were written again from their description for run 16. They overloaded no router in either.

## The claims

Figures are wrong cases / cases examined, and a dash is untried.

| claim | how it was checked | run 16 | run 18 | run 17 | run 15 |
|---|---|---|---|---|---|
| 1. A correct router is never excluded as malicious | every accusation and conviction holds an attacker | 0/10 | 0/10 | 0/2 | 0/11 |
| 1. Honest faults are only failed links | nor is anything `lossy` without one | 0/10 | 0/10 | 0/18 | 0/11 |
| An overloaded router calls no link `lossy` | its own records while overloaded | - | - | - | 0/21 |
| 2. Harm is excluded within 60 s | each attacker's last harm; each connected router's first exclusion | 0/44 | 0/66 | 0/46 | 0/44 |
| What is blamed is never used again | the route of every move | 0/4 | 0/54 | 0/94 | 0/2 |
| No transit crosses a convicted router | no harm 1.1 s after all have convicted it | 0/2 | 0/2 | - | 0/2 |
| 3. Disk, then wire | `stored` precedes `announced` and `excluded` | 0/409 | 0/443 | 0/21,150 | 0/336 |
| 3. Verdicts survive | after a kill or power loss, all blame comes from the router's own disk | 0/210 | 0/213 | 0/16 | - |
| 3. An outsider can verify | `tally-verify` proves the same routers | 0/10 | 0/10 | 0/2 | 0/11 |
| A full disk takes a router's links down | Δ after a verdict, it holds it or has no link | 0/24 | - | - | - |
| 4. A partition agrees on each epoch | digests of every pair connected for the Δ before | 0/157 | 0/192 | 0/111 | 0/147 |
| 4. Each side goes on sealing | a seal in every 15 s with a neighbour | 0/845 | 0/1,041 | 0/632 | 0/1,029 |
| A router that was away waits before it seals | Δ after it synchronised, or after a pause | 0/45 | 0/54 | 0/34 | 0/21 |
| A link is up only once ledgers are exchanged | it then holds the neighbour's blame | 0/107 | 0/461 | 0/53 | - |
| An old, torn or empty disk catches up first | its old blame, at its first link and seal | 0/30 | 0/38 | - | - |
| Overloaded, it seals nothing soon after a record | no seal within 9 s of `stored` | - | - | - | 0/21 |
| No epoch is sealed twice | over all lives on one disk | 0/3,147 | 0/3,850 | 0/2,326 | 0/3,087 |
| Linked routers agree on the time | their seals are within 0.5 s | 0/200 | 0/322 | 0/180 | 0/92 |
| A running router ignores its wall clock | its seals do not move at a jump | 0/21 | 0/3 | - | 0/21 |
| 4. Never reversed | no blame is lifted without a pardon | 0/246 | 0/255 | 0/60 | 0/168 |
| 4. After healing, all hold the union | at the end | 0/210 | 0/210 | 0/44 | 0/231 |
| Faults cost time, never a right answer | clients get nothing damaged, and no more than was sent | 0/1,410 | 0/1,672 | 0/984 | 0/1,440 |
| 5. Traffic flows while a path exists | under 2% lost in each second, from 3 s after a fault begins or ends | 0/675 | 0/689 | 0/819 | 0/888 |
| 5. The same, however close the faults | never out for over 3 s | 0/1,017 | 0/1,234 | 0/960 | 0/1,120 |

The 3 s and 15 s are the audit's own, set before its first run. For a starved router, two allowances were fixed before
any was starved: its links may become `lossy`, as the protocol says, and a stream that needs it is held only to the limit
on outages. Run 15 lost 6 packets of 336,003.

In runs 15, 16 and 18 harm ended within 0.6 s. Every router had excluded the attacker within 0.8 s, but for those behind a
partition or with a full disk, which did as that ended. In run 17 the silent attacker harmed for 2.3 s and was excluded in
6.8 s. No receiver with a path was silent for over 0.37 s in the four.

## Findings

| | what was seen | now |
|---|---|---|
| 1 | A router that booted with a wrong clock was a black hole with its links up | mended in e02b298 |
| 2 | The accusation that tipped a conviction had no evidence file | mended in e02b298 |
| 3 | `start` with an emptied `--work` deleted the host's earlier records | not tried again |
| 4, 6 | When all booted at once, a host 30 s ahead was cut off for 24 s, and later for 8 s | [mended](clocks.md): held in runs 9 and 12 |
| 5 | That host's routers then became `lossy` | not seen since run 5 |
| 7 | A host that restarted cut off carried traffic only after 3.1 s | mended: a link was up after 1.2 s in run 12 |
| 8 | **Stored verdicts were lost.** A disk restored by `cp`, and never synced, came back empty from a power loss 82 s later. Its routers learnt all again, and sealed three epochs twice. Only SQLite's log had been synced, and not the file beside it | mended in 953854a: 0 of 210 verdicts lost in run 16, against 18 of 102 |
| 9 | The lab's launcher exited when its file system was full, and took its routers with it. `merge` took that for a crash | mended in 64ae014: in run 16 the routers took their links down, and caught up as soon as there was room |
| 10 | The sides of a partition read `{stream: bolt, hop: 2}` as different routers, and `merge` kept host 0's answer. So a real attacker was shown as a correct router convicted | mended in 64ae014. In run 18 the sides agreed, so the proof is run 12's records, which hold when merged again. The other side's choice, which harmed nothing, is listed as an attacker too |
| 11 | A verdict during an overload paused sealing for 16 s, against the audit's 15 | mended in db1bf01: 13 s in run 15, and still no seal within 9 s of a record |

## Checks that were changed

- After run 1: a dying host loses its last half second of counts, so the packets that fell due in the 0.55 s after its
  last counts may arrive uncounted. A second reader tightened this to its present form.
- After run 10: "verdicts survive" had passed finding 8, since what is learnt again also comes before the first link. It
  is now stricter, and still holds on the records of runs 4 and 6 to 9. [A second reader](check-review.md) agrees.
- `merge` applies this audit's two rules for promise 5 since 5af1149. They were once relaxed there, and not here: a second
  in which a burst of the scenario's wire loss outlasts a link's probes is excused from the 2%, but counts toward an outage.

## Untried

- That `stored` means synced at that instant: power was cut tenths of a second after a verdict, never between the write
  and the announcement.
- Single packets. The endpoints belong to the lab, compare the bytes themselves, and record counts for each second.
- Promise 5 in the 3 s around any fault, beyond the limit on outages.
- **Full links**, and so fair shares, spillways, the 1.25% and the 45%. Shedding, and overload on several machines.
- Promise 2 under covers other than `lie` and `silence`. The README lists those under which it is not kept to the letter.
- Liars that lure clocks or say that they lag, epochs held up, snapshots of memory, an empty disk among faulty neighbours.
- Plain `tallyd` with a TUN device, its control socket, pardons, drains, reloads, alerts, the limits on routes and MTU,
  and the figures in `docs/results`.
