# What makes 640 routers collapse

**The problem.** On a host that took CPU away in bursts, three runs of Harrowgate [collapsed](../bugs/open/collapse-at-640.md): 634 or more routers stopped sealing, and the rate did not come back. An even shortage did not do that.
This page finds the causes. [The cures](doing-less.md) came later.

    bench/stalls.py --seed 70106 --paused 0.1 --longest 6 --together 20 --end 35 --cores 20 --cores-after 20 --duration 80

That is **the kick**: from second 10 the routers have 20 cores, and until second 35 they are paused in groups, for a tenth of the time. It collapses the mesh, and 45 s later that is still getting worse.
Without the pauses, the same 20 cores carry 5.6 million hops a second, and name every attacker in 3 s.

## The causes

**A. Links that fail keep each other failing. Shown.** Pauses beyond four dead times fail links, and both ends advertise each failure and each return. In run 7 that settles at 340 advertisements a second.
To check them takes 9.5 of the 20 cores, and other work on the map 2.9. Routers then wait seconds for a turn, and more links fail: after the pauses, over half with "its receipts stopped".
No single step is to blame. In run 19 a stall lasted 4.8 s on average, and held 11 ms of the router's own CPU time.
Patience that keeps the links up prevents it (8, 21). With 32 cores it ends by itself, 20 s after the pauses (6).

**B. Moves for load cost about a quarter of the rate afterwards. Shown by one pair, on a noisy host.** Short pauses fail no link, but overflow queues, and up to 5,900 buckets move each second. The segments grow fourfold.
Without those moves they only double, and the mesh carries 9.5 million hops where it carried 7.1 (10 against 16). Run 1 had 8.3, and all began at 10 or 11. This loop alone stops no seals once the pauses end.

**C. Verdicts for silence feed themselves, once links stay up. Seen twice.** Patience was switched on in second 45, amid the collapse (12, 18). Links stopped failing within 10 s, and the mesh did not recover.
Summaries had gone unanswered, and now no outage excused that. From second 60 judges gave up: 606 sound segments became `unstable`, and 163 `lossy`. Records rose to 177 MB/s, stalls to 10 s, and links failed again.
`LossJudge::on_silence` counts an unanswered span as lost. Nine in a row are `kSteadyLoss`, which no lag or shortage excuses. An end's standstill excuses such a span only in `on_summaries`, and so never a silent one.

**Why seals stop.** In the collapse it is the storm rule of `may_flooding_be_behind`, at nearly every router that runs at all. Afterwards it is the rule for a fresh record: a router that lags seals nothing for 7 s after each one, and 200 to 300 lag even on 32 cores.
So a late verdict every few seconds keeps them from sealing (11, seconds 50 to 70; 17). That probably explains run 4, with its six late verdicts, whose seed did not repeat them.

**Why attackers go unnamed.** In the collapse, little of the victim's traffic reaches them, and the rest is lost among other losses. In runs 12 and 18 each harmed at most 42 packets, and most of the few traces were for overdue reports.
An accused one was examined on six routes, but with at most 36 copies for an egress in 11 s, and 22 in a minute: copies are made of the victim's packets, so shedding probably starves them.
In runs 8 and 10 the mesh recovered, and one attacker still went unnamed; its harm had ended. That was not traced, nor was run 2.

## Were the verdicts on sound segments right?

| run | verdict | what its judge had | |
|---|---|---|---|
| 17, no switch | `unstable` | The last seven spans, each compared: 7 to 42% did not arrive. The middle router was being paused | it really lost packets |
| 9 | three `unstable` | Unanswered spans, and one in which 45 of 83 arrived. Their links had failed, and their routers stalled for 2 to 5 s | the links really failed |
| 12, 18 | two `lossy`, two `unstable` | For three of them, only unanswered spans, as far as the trace was read. Both in run 12 never had a link fail. Their judges stood still for up to 11 s | **no loss was shown** |

Routers that stall so long do let packets expire, so those segments probably lost some. But the verdict says "it loses packets in every interval", lasts ten minutes, and rests on silence that the judge's own stalls explain.
The judging code was that of 6ca0de75. No run without a switch gave a sound segment `lossy`.

## Every run

All are of 6ca0de75, on a quiet machine of 32 cores, an EPYC of family 25. From run 7 on they have the traces of [the patch](collapse.patch), and `bench/trial.py SWITCHES OPTION...` from it.
"Taken" is the CPU seconds that the host took. Rates are for each second of the last ten. No run blamed a correct router.

| | seed | shortage | switch | taken | million hops | segments, thousand | link ends fail | control, MB | not sealing | sound: `lossy`, `unstable` | excluded, named (s) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 70101 | `--paused 0.33 --longest 0.6` | | 4 | 8.3 | 570 | 0 | 17 | 0 | 0, 0 | 7.2, 13 |
| 2 | 70102 | `--paused 0.2 --longest 3 --together 20 --begin -1` | | 42 | 6.7 | 384 | 0 | 21 | 0 | 0, 0 | never, never |
| 3 | 70103 | `--paused 0.33 --longest 2 --cores 16` | | 7 | 10.2 | 332 | 0 | 17 | 0 | 0, 0 | 20, 27 |
| 4 | 70104 | `--some 0.25 --paused 0.6 --longest 2` | | 1 | 8.7 | 394 | 0 | 19 | 43 | 0, 1 | 6.8, 18 |
| 5 | 70105 | `--paused 0.15 --longest 1.5 --together 20 --begin -1 --end 100` | | 1 | 4.1 | 865 | 0 | 36 | 20 | 0, 0 | 7.6, 7.6 |
| 6 | 70106 | `--paused 0.1 --longest 6 --together 20` | | 1 | 9.7 | 464 | 0 | 17 | 0 | 0, 0 | 15, 28 |
| **7** | 70106 | the kick | | 8 | **0.3** | 703 | 744 | 87 | **635** | 0, 0 | never, never |
| 8 | 70106 | the kick | 1: 16 dead times amid a shortage | 1 | 6.2 | 354 | 0 | 12 | 0 | 0, 0 | never, never (four of five named) |
| 9 | 70106 | the kick | 2: an advertisement in 10 s | 8 | 1.0 | 499 | 424 | 61 | 635 | 0, 5 | 8.5, 28 |
| 10 | 70101 | as 1 | 4: no moves for load | 21 | 9.5 | 208 | 0 | 17 | 0 | 0, 0 | 9.6, never |
| 11 | 70104 | as 4 | | 42 | 8.1 | 335 | 0 | 16 | 0 | 0, 0 | 8.1, 17 |
| 12 | 70106 | the kick | 1, from second 45 | **649** | 0.3 | 328 | 9 | 57 | 635 | 25, 89 | never, never |
| 13 | 70106 | the kick | 8: advertisements unchecked | 9 | | | | | 635 | 0, 0 | 14, never |
| 14 | 70106 | the kick | 64: a tenth of the checks in a poll | 123 | | | | | 635 | 0, 2 | never, never |
| 15 | 70106 | its 20 cores, and no pauses | | 49 | 5.6 | 144 | 0 | 8 | 0 | 0, 0 | 2.2, 3.0 |
| 16 | 70101 | as 1 | | 29 | 7.1 | 515 | 0 | 16 | 0 | 0, 0 | 7.3, 12 |
| 17 | 70107 | `--some 0.1 --paused 0.5 --longest 2 --begin 1 --end 90` | | 49 | 4.7 | 348 | 8 | 33 | 260 | 0, 8 | 11, 13 |
| 18 | 70106 | the kick | 1, from second 45 | 27 | 0.3 | 385 | 134 | 188 | 635 | 163, 606 | never, never |
| 19 | 70106 | the kick | 128: equal niceness | 29 | 0.3 | 687 | 480 | 79 | 635 | 0, 0 | never, never |
| 20 | 70106 | the kick | 8 | 14 | 6.6 | 329 | 0 | 13 | 0 | 0, 0 | 16, 18 |
| 21 | 70108 | the kick | 1 and 4 | 20 | 7.5 | 194 | 0 | 10 | 0 | 0, 0 | 7.2, 10.5 |

Runs 1 to 6, 11 and 18 last 100 s, 17 lasts 90, and the others 80. A fault in the script lost the rates of 13 and 14. Switches 16 and 32 were never run. Patience was not tried with pauses beyond its own 12.8 s.

## Wrong guesses

- **Wider spacing of advertisements would end it.** It cut the checks from 124,000 a second to 35,000, and links failed on (9). Why routers still stalled for 3 s was not found. It also hides failures from judges.
- **The checks are the whole cost.** Without them the mesh recovered once, and once did not (20, 13).
- **One long poll makes the stalls.** Shorter ones did not help, on a disturbed host (14).
- **The lab's niceness makes them.** With equal weights it was worse (19).
- **Patience is the cure.** It prevents the collapse, and makes one that has begun worse.

## The cures to try, in order

1. **Silence amid a shortage is no loss.** A span that went unanswered while its judge stood still must not count toward steady loss, and verdicts without blame need a bound for the whole mesh. This comes first, as the next one opens loop C. Promise 2 must still hold against a router that withholds summaries.
2. **Keep links up amid a shortage,** under the rule for receipts too. Traffic already [leaves a silent link](fast-reroute.md) before it is down. A crash amid a shortage is then advertised later, and the credit for outages must stretch with that.
3. **Do not move for load while CPU is scarce,** or ration the moves. The switch is too blunt: nearly all routers say "shortage" from second 0, even on 32 cores.
4. **Make an advertisement cheaper,** by checking several at once, and only an author's latest. That gives slack, and no bound.
5. **Exempt copies and their victims from shedding,** and let a record that is no longer spreading stop no seals.
