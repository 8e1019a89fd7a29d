# Random simulation

`tally sim fuzz` draws 4 to 12 routers, a load, up to `f` attackers with at most `k` in a row, and up to five faults,
and runs 80 s, in which every fault ends early. `--no-attack` runs 240 s with up to 24 faults. One checker for each
promise (`testbed/checks`) reads only the run's records, so the lab is judged by the same code. A sixth fails a run
in which a link is called `lossy` that holds neither an attacker nor a fault. That is no promise, and it found the most.

## Results

| command | commit | outcome |
|---|---|---|
| `tally sim fuzz --seed 200000 --runs 10000` | e76e902 | 1,771 router-hours; harm in 6,710 runs, blame in 3,555; **1 failed** |
| five times `tally sim fuzz --runs 2000`, fresh seeds | f496ff0 | 1,781 router-hours; no wrong blame, no split epoch; **2 failed** promise 2 (seeds 2214913146 and 1451832711: attackers on the only path, who reset their links or block verdicts) |
| `tally sim fuzz --no-attack --seed 3338649289 --runs 2000` | f496ff0 | 1,071 router-hours; no blame; **2 failed** promise 5 with 6 s outages (seeds 3338649481 and 3338650833; [since mended](clocks.md)) |
| eleven times `tally sim fuzz --runs 910`, with the lab's links thin again | db224f4 | no wrong blame; **7 failed**. One split epochs, and is mended (`caught-up-by-a-wrong-clock`). Open: 563136483, 2182862054, 3461986695, 1113063668 (promise 2), 563136327 (no sealing), 702478024 (a sound link `lossy`; since mended); and from other samples 701609 (promise 2) and 1990450136 (no sealing) |
| `tally sim fuzz --no-attack --seed 1000 --runs 2000` | 634dffd | 1,078 router-hours; no blame; none failed |
| `tally sim fuzz --seed 618556250 --runs 10000`, with [the stricter checks](../runs/check-review.md) | f01195a | 1,775 router-hours; **6 failed**: five on promise 5, and one where the checker was wrong |
| `tally sim fuzz --seed 1043288545 --runs 10000` | 5567441 | 1,786 router-hours; **7 failed**, all on promise 5 |
| `tally sim fuzz --no-attack --seed 2461362775 --runs 2000` | 5567441 | 1,077 router-hours; **8 failed**: seven on promise 5, and one split epochs (`stored-beyond-the-horizon`, mended) |
| `tally sim fuzz --seed 3129007319 --runs 10000`, after [more mends](../replaced/starving-flows.md) | 8c03320 | 1,780 router-hours; **2 failed**, on promise 5 |
| `tally sim fuzz --no-attack --seed 1884850278 --runs 2000` | 8c03320 | 1,068 router-hours; **2 failed**, on promise 5 |
| `tally sim fuzz --seed 3565125681 --runs 10000` | 534a0d5 | 1,784 router-hours; **4 failed**: two on promise 5, and two on harm that lasted |
| `tally sim fuzz --no-attack --seed 3836152394 --runs 2000` | 534a0d5 | 1,072 router-hours; **3 failed**, on promise 5 |
| `tally sim fuzz --seed 100000 --runs 3000`: the second design, with [new attackers and stricter checks](test-bed.md) | ebf11cd | 534 router-hours; **39 failed** |
| `tally sim fuzz --no-attack --seed 200000 --runs 800` | ebf11cd | 438 router-hours; **21 failed** |
| `tally sim fuzz --seed 300000 --runs 6000` | 8773bcb | 1,065 router-hours; **37 failed**: 24 on promise 5, 8 victims that stayed with their attacker, 3 attackers not excluded in time, and 2 sound segments or links called `lossy` |
| `tally sim fuzz --no-attack --seed 400000 --runs 2000` | 8773bcb | 1,070 router-hours; **20 failed**: 18 on promise 5, and 2 on `unstable` |
| 25 times `tally sim fuzz --runs 400`, from seeds 88000000, 88010000 and so on | 6c97f6a | 1,779 router-hours; no wrong blame, no split epoch; **47 failed**: 30 on promise 5, 13 on promise 2, and 6 with a verdict on something sound (two failed twice) |
| 25 times `tally sim fuzz --no-attack --runs 80`, from 89000000 likewise | 6c97f6a | 1,059 router-hours; no blame, nothing sound excluded; **14 failed**, on promise 5 |
| `tally sim fuzz --seed 2379033295 --runs 5000`; none with `--no-attack` | b0330eb9 | 887 router-hours; no wrong blame, no lost verdict, no split epoch; **37 failed**, 15 of them because routers stopped sealing |
| `tally sim fuzz --seed 2379040000 --runs 1000`, with an operator that has [since been taken out](../bugs/open/waits-for-the-operator.md) | 308f83ec, before its last rebase | 178 router-hours; no wrong blame, no lost verdict, no split epoch; **5 failed**, as at 6399a6e2, all with links of 65 to 160 kbit/s: 2379040041, 2379040282, 2379040387 and 2379040751 on promise 5, and 2379040068 with sound segments `lossy` |
| of 12,000 seeds from 2379050000, the 151 in which every disk is harmed at once and an attacker may stay away | the same, with that operator | all went on sealing, with no lost verdict and no split epoch; **2 failed**, not traced: 2379053214 (promises 2 and 5) and 2379056605 (promise 5) |
| `tally sim fuzz --seed 957823897 --runs 5000` | 00c48ddc | 890 router-hours; no wrong blame, no lost verdict, no split epoch; **34 failed**: 12 on promise 5, 12 on promise 2 (one on both), 7 because routers stopped sealing, and 4 with sound segments `lossy` |
| the same seeds, with the operator that hides those 7 | 8def1ead | **31 failed**, against the other 27: 17 on promise 5, 11 on promise 2, and 4 on the scenario's limits (one failed twice). 22 seeds fail at both commits |
| `tally sim fuzz --no-attack --seed 2815191659 --runs 2000` | 00c48ddc | 1,078 router-hours; no blame, no lost verdict, no split epoch; **8 failed**, 4 of them because routers stopped sealing |

No run of any campaign, from the first on, blamed a correct router. The seeds that were open at db224f4 all pass, and are kept.

**Failed at 00c48ddc.** Each seed is 95782 and these four digits. "Wider" is the same scenario with ten times the background, and so with links about ten times as wide for its streams. Each such control was run once, and also redraws the run.

| cause | runs | seeds | how it is known |
|---|---|---|---|
| [waits-for-the-operator](../bugs/open/waits-for-the-operator.md) | 7 | 5618, 7088, 7357, 7540, 7616, 7971, 8895 | All hold if `operator_resumes` is added |
| [starving-streams](../bugs/open/starving-streams.md) | 11 | 4024, 4383, 4623, 5231, 5248, 5543, 5805, 6223, 6266, 6428, 7940 | Queues drop at least 11%. The median link has 60 to 266 kbit/s, or in 5543 1 Mbit/s. Wider, all hold but 4623 |
| [back-to-the-excluded](../bugs/fixed/back-to-the-excluded.md) | 4 | 4242, 5161, 5471, 8554 | The victim leaves, loses 40 to 61% on its detour, and returns. 5471 breaks promise 5 too. Wider, all hold but 8554 |
| [thin-links-are-lossy](../bugs/fixed/thin-links-are-lossy.md) | 4 | 5570, 6766, 8176, 8328 | `k` is 2 or 3, and the median link has 35 to 72 kbit/s. All hold wider |
| [congestion-excuse](../bugs/open/congestion-excuse.md) | 1 | 8711 | The dropper calls itself `congested` at once, and gets no other verdict |
| probably [late-verdicts](../bugs/open/late-verdicts.md) | 3 | 4304, 5015, 7522 | The verdict comes at 59 or 64 s, after a pardon or a crash of all routers. All hold wider |
| probably [slow-from-the-first-packet](../bugs/open/slow-from-the-first-packet.md) | 2 | 4816, 4935 | The attacker delays all packets by 0.4 s. In 4816 the victim leaves it, and is back after its ingress restarts. 4935 was not traced |
| **no known issue fits exactly** | 2 | 5291, 8032 | The attacker destroys all transit, and its victims leave within 10 s. Some 30 s later it harms one or two packets on another route. In 5291 it pleads overflow, and gets no verdict. In 8032 it restarts twice, and is excluded after 68 s |

With `--no-attack`, each seed is 281519 and these four digits:

| cause | runs | seeds | how it is known |
|---|---|---|---|
| **new:** [NTP sets the clocks only after all hosts have rebooted](../bugs/open/waits-for-the-operator.md#when-ntp-comes-late) | 4 | 2187, 2747, 2938, 3366 | Most hosts boot 30 s or an hour off, and the alarms name the clock. All fail at 8def1ead too |
| a router is `congested` that dropped 4 packets, or none | 2 | 2637, 2771 | Not traced. Each router had come back with a torn disk, as in [needless-congested](../bugs/open/needless-congested.md), but no router was faulty |
| promise 5 | 2 | 2988, 3640 | Not traced |

**Failed at b0330eb9.** Each seed is 237903 and these four digits.

| cause | runs | seeds | how it is known |
|---|---|---|---|
| [waits-for-the-operator](../bugs/open/waits-for-the-operator.md): an attacker stays away after every host has rebooted | 15 | 3334, 3544, 3795, 4123, 4570, 4739, 5030, 5161, 5354, 5392, 5992, 7368, 7414, 7551, 7820 | The alarms name attackers, or routers behind them. All still fail. They hold if `operator_resumes` is added |
| [starving-streams](../bugs/open/starving-streams.md) | 13 | 3905, 4324, 4930, 5148, 5208, 5283, 5993, 6480, 6953, 6989, 7140, 7294, 7325 | The median link has 44 to 310 kbit/s, and 11 to 70% of all packets are lost at the end. Wider, all hold but 7140, whose attacker hogs its links. At 8def1ead 11 failed, and 7 [after the changes to thin links](thin-queues.md) |
| the same, by "no excuse is free" | 1 | 8181 | The attacker only delays 5% of packets by 50 ms, which loses none. The 26% are lost elsewhere |
| [slow-from-the-first-packet](../bugs/open/slow-from-the-first-packet.md) | 2 | 6368, 6644 | A route is first used when its attacker already delays it. 6368 holds without `hoard`, and 6644 fails wider too |
| [back-to-the-excluded](../bugs/fixed/back-to-the-excluded.md) | 2 | 3519, 7429 | The attacker is `lossy` within 9 s, and buckets return to it for load. Both hold wider |
| [congestion-excuse](../bugs/open/congestion-excuse.md) | 1 | 7842 | Buckets move onto a dropper that pleads overflow, as their own way loses 20 to 45%. It holds wider |
| [late-verdicts](../bugs/open/late-verdicts.md) | 1 | 6022 | A pause and a crash of all routers wipe out the counts, and then the victims have left. It holds without the crash |
| [thin-links-are-lossy](../bugs/fixed/thin-links-are-lossy.md) | 1 | 7646 | Summaries go unanswered on one link of 68 kbit/s. It holds wider |
| [needless-congested](../bugs/open/needless-congested.md) | 1 | 8050 | An old disk beside an attacker. It holds with the disk kept |

So only the first kind was new, and at least 18 of the other 22 have links of a few hundred kbit/s or less that are full. None of the 37 was mended.

**Failed at 6c97f6a**, not diagnosed, and not yet in the suite: 88000022, 88000303, 88010097, 88020078, 88020297, 88030007,
88030110, 88030310, 88030383, 88040063, 88040162, 88040332, 88050076, 88050160, 88050284, 88070137, 88070346, 88080235, 88080267,
88080388, 88100266, 88110112, 88110237, 88110287, 88110319, 88130270, 88130319, 88140150, 88140358, 88150230, 88160110, 88160116,
88160220, 88170137, 88180112, 88180224, 88190080, 88190252, 88200176, 88200290, 88210166, 88210337, 88220148, 88230038, 88230360,
88240100, 88240132; with `--no-attack`, 89000058, 89010051, 89020076, 89060074, 89120032, 89130012, 89130049, 89170056, 89170073,
89180047, 89220019, 89220054, 89230001, 89230061.

**The suite has eleven [expected failures](../../tests/sim/expected-failures.txt), and five of them held at bb59a2c.** So it is weaker than it was. Those five
still run unchanged, and must not blame a correct router. In each a stream starves on full, thin links, where the first version gave ongoing flows 16 times the weight.

**Failed at 8773bcb**, not diagnosed, and not yet in the suite. `tally sim fuzz --seed N --runs 1` replays each.

- An attacker was not excluded in time: 302064, 303531, 303988. A victim stayed with it: 300281, 301261, 301307, 301572, 302230,
  302653, 302752, 304530.
- Something sound was excluded: 302293, 304663; with `--no-attack`, 401364, 401663.
- A stream was out, or got too little: 300184, 301028, 301154, 301632, 302329, 302558, 302624, 302664, 302676, 303244, 303292, 303572,
  303608, 303800, 304390, 304653, 304876, 305025, 305169, 305227, 305671, 305835, 305861, 305949; with `--no-attack`, 400067, 400244,
  400341, 400452, 400691, 400837, 400861, 400994, 401192, 401293, 401296, 401340, 401370, 401466, 401496, 401554, 401764, 401821.

**Open at the end of the first design.** These are now files in `tests/sim/regressions`, since the generator has changed:

- A stream gets under two thirds of its fair share for 6 s, nearly always where the background is ongoing flows and the mesh
  is deeply congested ([what we tried](../replaced/starving-flows.md)): 51199, 91970, 7007639, 7012271, 7012859, 7034899, 618562294, 1043296783,
  3078443636, 3129008313, 3129014570, 3565134327; with `--no-attack`, 9001232, 1884852101, 3836153007 and 3836153108.
  They lie near the limit, so any change of routing trades some for others.
- An attacker's harm lasts although there is another way: 7020248, where an honest fault had made the only other route suspect;
  and, not diagnosed, 51000776, 3565130946 and 3565131716.
- Recovery from a fault takes a second too long, or loses a few packets late: 3565134289; with `--no-attack`, 1884851558, 2461363159,
  2461363991 and 3836152526. These were not traced to a cause.

Some kept scenarios pass narrowly. While we changed the hash that draws a queue's lots, `seed-2182862054` failed with one hash and
`seed-18001818` with another, both on attackers that reset their links. The second led to a mend. The first did not, and passes with the present hash.

## What it found

The scenarios are in `tests/sim/regressions`, each with a line on what went wrong. They are kept whole, but a later
change of timing can make one miss the moment that it once hit.

| what went wrong | mended by |
|---|---|
| A router that booted an hour ahead sealed nothing for an hour once its clock was stepped back | the epoch counter follows the step; a disputed clock seals nothing |
| A long link that queued and repaired packets was `lossy` for holding them up | a link is allowed its repair time |
| Excuses for one link that came by two paths were added up, so a router acted before its correct neighbour | they are counted by the whole path |
| A neighbour that had restarted had counted fewer excuses, and so looked like an accomplice | no excuse is held through a router that was away |
| A router woke from a pause, and acted on old grievances and timed-out traces | both are dropped after a stall |
| Replayed traces made a correct router say `busy` to many askers | a replay's `busy` is not counted. The first mend, ignoring replays, was wrong: correct askers do ask twice |
| Each new link verdict let all the pruned ones be replayed | any higher version refuses them |
| Late link verdicts stopped all sealing, in 7% of runs | neighbours overrule such an author, on held-down links too |
| After all rebooted into the past, a stored verdict was refused as too far ahead, never offered again, and split epochs | it is offered again in time, as a new one always was |
| Moves and copies turned 5% of congestion into over 80% | see the route watch and cross-examination |
| Two attackers kept advertising their link, and a router two links away took its correct neighbour for their accomplice | so far off, no excuse is held if both ends have spoken lately: they could have shown the nearer router a failure |

## Where the checkers asked too much

Each of these failed a run first, and was then judged to be no promise. They are holes in what the checkers can see.

- A path is promised, not its capacity. Where links cannot carry half of a stream, it is owed [most of its fair share](../replaced/full-links.md#what-the-checker-asks).
- No exclusion is owed for drops that a far end can see as congestion, for harm that only a compromised endpoint could
  report, or on a link that really keeps failing. [The victims must leave instead](../replaced/imitation.md), if they can.
- Excluding the first of several attackers in a row excludes their segment.
- A whole router that is `lossy` only because more than `f` of its links are, each with cause, is by the rules.

[Independent reviewers](../runs/check-review.md) judged each of these, and narrowed several.

## The checkers can fail

`scripts/planted-bugs` plants each patch of `tests/sim/planted` in a scratch copy, and fuzzes from seed 1 until the
expected check fails on a seed that passes without the bug. At 1776814:

| bug | caught by | seed |
|---|---|---|
| a packet without a receipt counts as passed on | no correct router is blamed | 88 |
| statements are compared across a restart | no correct router is blamed | 362 |
| no excuse is ever held | lasting harm is excluded | 2 |
| a record counts as durable before its fsync | verdicts are durable | 455 |
| the ledger is not read at boot | verdicts are durable | 73 |
| an epoch is sealed despite a late record | epochs agree | 1 |
| a failed link never returns | traffic keeps flowing | 159 |

The early fsync is invisible in the order of `stored` and `announced`. Only a crash in the next few milliseconds shows
it, which is why a quarter of the faults strike at the first verdict.
