# The promise audit

By outsiders who had read the documents and none of the routers' code. The checker and the timetables of faults are in
[audit/](../audit/README.md). Its tests doctor a record in 34 ways, at least one for each of its 24 checks.

**At f01195a, only routers that really attacked were blamed, no epoch was split, and the two breaks of promise 5 that
the last audit found are gone. But three of six runs failed a check**, for four reasons: [findings 8 to 11](#findings).
One of them loses verdicts that were stored.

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

Run 10 was not repeated at f01195a, which has no mend for it.

## The claims

Figures are wrong cases / cases examined, and a dash is untried.

| claim | how it was checked | run 9 | run 10 | run 12 | run 13 | run 14 |
|---|---|---|---|---|---|---|
| 1. A correct router is never excluded as malicious | every accusation and conviction holds an attacker | 0/10 | 0/10 | **4/10** | 0/2 | 0/11 |
| 1. Honest faults are only failed links | nor is anything `lossy` without one | 0/10 | 0/10 | 0/10 | 0/18 | 0/11 |
| An overloaded router calls no link `lossy` | its own records while overloaded | - | - | - | - | 0/21 |
| 2. Harm is excluded within 60 s | each attacker's last harm; each connected router's first exclusion | 0/66 | **8/66** | 0/44 | 0/46 | 0/44 |
| What is blamed is never used again | the route of every move | 0/52 | 0/2 | 0/49 | 0/61 | 0/2 |
| No transit crosses a convicted router | no harm 1.1 s after all have convicted it | 0/2 | 0/3 | 0/1 | - | 0/2 |
| 3. Disk, then wire | `stored` precedes `announced` and `excluded` | 0/448 | 0/435 | 0/451 | 0/20,677 | 0/336 |
| 3. Verdicts survive | after a kill or power loss, all blame comes from the router's own disk | 0/213 | **18/102** | 0/213 | 0/16 | - |
| 3. An outsider can verify | `tally-verify` proves the same routers | 0/10 | 0/10 | 0/10 | 0/2 | 0/11 |
| A full disk takes a router's links down | Δ after a verdict, it holds it or has no link | - | 0/24 | - | - | - |
| 4. A partition agrees on each epoch | digests of every pair connected for the Δ before | 0/191 | 0/159 | 0/192 | 0/115 | 0/144 |
| 4. Each side goes on sealing | a seal in every 15 s with a neighbour | 0/1,041 | **108/845** | 0/1,035 | 0/632 | **21/1,029** |
| A router that was away waits before it seals | Δ after it synchronised, or after a pause | 0/54 | 0/45 | 0/55 | 0/34 | 0/21 |
| A link is up only once ledgers are exchanged | it then holds the neighbour's blame | 0/461 | 0/40 | 0/479 | 0/53 | - |
| An old, torn or empty disk catches up first | its old blame, at its first link and seal | 0/38 | 0/30 | 0/46 | - | - |
| Overloaded, it seals nothing soon after a record | no seal within 9 s of `stored` | - | - | - | - | 0/21 |
| No epoch is sealed twice | over all lives on one disk | 0/3,832 | **9/2,810** | 0/3,818 | 0/2,403 | 0/3,024 |
| Linked routers agree on the time | their seals are within 0.5 s | 0/322 | 0/182 | 0/342 | 0/180 | 0/92 |
| A running router ignores its wall clock | its seals do not move at a jump | 0/3 | 0/17 | 0/4 | - | 0/21 |
| 4. Never reversed | no blame is lifted without a pardon | 0/255 | 0/240 | 0/259 | 0/60 | 0/168 |
| 4. After healing, all hold the union | at the end | 0/210 | 0/210 | 0/210 | 0/44 | 0/231 |
| Faults cost time, never a right answer | clients get nothing damaged, and no more than was sent | 0/1,670 | 0/1,296 | 0/1,669 | 0/984 | 0/1,440 |
| 5. Traffic flows while a path exists | under 2% lost in each second, from 3 s after a fault begins or ends | 0/743 | **147/647** | 0/696 | 0/819 | 0/888 |
| 5. The same, however close the faults | never out for over 3 s | 0/1,258 | **260/1,007** | 0/1,241 | 0/960 | 0/1,120 |

The 3 s and 15 s are the audit's own, set before its first run. For a starved router, two allowances were fixed before
any was starved: its links may become `lossy`, as the protocol says, and a stream that needs it is held only to the limit
on outages. Run 14 lost 6 packets of 336,003.

In runs 9 and 12 harm ended within 0.4 s, and every connected router had excluded the attacker within 0.7 s. In run 13 the
silent attacker harmed for 2 s and was excluded in 6.4 s. No receiver with a path was silent for over 0.36 s in the three.

## Findings

| | what was seen | now |
|---|---|---|
| 1 | A router that booted with a wrong clock was a black hole with its links up | mended in e02b298 |
| 2 | The accusation that tipped a conviction had no evidence file | mended in e02b298 |
| 3 | `start` with an emptied `--work` deleted the host's earlier records | not tried again |
| 4, 6 | When all booted at once, a host 30 s ahead was cut off for 24 s, and later for 8 s | [mended](clocks.md): held in runs 9 and 12 |
| 5 | That host's routers then became `lossy` | not seen since run 5 |
| 7 | A host that restarted cut off carried traffic only after 3.1 s | mended: a link was up after 1.2 s in run 12 |

8. **A disk restored by `cp` was lost at the next power loss, 82 s later, with the verdicts stored since.** The host's
   three correct routers came back empty, learnt all again from neighbours, and sealed three epochs a second time, with
   the same sets. The copy was never synced. Our guess, untested: the router syncs only SQLite's log, which is of no use
   without the file beside it. The hosts whose disks were not restored kept everything.
9. **The lab's launcher exits when its file system is full**, for want of `lab.memo`, and takes its routers with it. They
   had rightly taken their links down. So run 10 failed on promises 2, 4 and 5, and recovery from a really full disk is
   untried. `tally lab merge` took the death for a crash, and said that every promise held.
10. **The lab can name the wrong attacker.** In a partition, the two sides read `{stream: bolt, hop: 2}` as different
    routers, and `merge` kept host 0's answer. So run 12 shows c3 as a correct router that was convicted, though
    `harm.jsonl` has it altering three packets. With c3 added by hand to a copy of `run.json`, every check holds.
11. **Overload can pause sealing for longer than the audit allows**: 16 s against 15. A verdict fell into 20 s of
    starvation, and the protocol then waits 10 s by design. The limit was left as it is.

## Checks that were changed

- After run 1: a dying host loses its last half second of counts, so the packets that fell due in the 0.55 s after its
  last counts may arrive uncounted. A second reader tightened this to its present form.
- After run 10: "verdicts survive" had passed finding 8, since what is learnt again also comes before the first link. It
  is now stricter, and still holds on the records of runs 4 and 6 to 9.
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
