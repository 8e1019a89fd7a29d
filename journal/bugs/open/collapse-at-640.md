# collapse-at-640: a full mesh of 640 routers drowns in its own records

**State:** partly fixed; the rest was not reached.
**Known issue:** Routers that stall for want of CPU get their sound links and segments excluded unless more than 2`f` neighbours of a nearby router lag too, and even then if the stalls last 45 s (as `unstable` where the router is next to its judge, and as `lossy` further on); amid routers that lag, a full link with no certified capacity can get a verdict, and an ingress sheds a small customer's packets with a surge's; and with 640 routers on 32 cores, streams may lose half of their packets or more, and a few routers may stop sealing. A cold start of 3,200 routers with ten on a core may never end.

**How it showed.** The review at 3b1411c ran Harrowgate as 640 processes on 32 cores, as `bench/crowded` does. It needs no attacker. In eight runs the streams ended at 0 to 2%, 42 to 70% of all packets were lost, and over 200 sound segments became `lossy`. No correct router was blamed.

**Cause.** From second 12 some 280 routers declare themselves `congested`, about ten a second. All 640 flood, check and sync each record. Routers stall, objections run out before the declarations arrive, and the false verdicts are more records.

**Fix.** `congested` is no longer a record, but an [admission](../../../docs/reference/protocol.md#overflow-and-admissions) that names its own end. It travels with the plea, so the judge waits for no flood. For everyone else it takes a slow lane: one write a second, and one bundle a second on each link, however many routers have something to say.
The judge floods what it was shown, so no router can admit it in private. Cheaper records had not helped (0 to 3% delivered), and with turns at flooding them routers still did not seal.

Every run of `bench/crowded`. Those with the fix shared the machine with compilers of low priority.

| | seed | the streams deliver, % in each 5 s | sound, but `lossy` | not sealing | bypassed, excluded, named (s) | |
|---|---|---|---|---|---|---|
| 57ebd58 | 32578 | 92 99 95 78 58 64 19 19 27 3 1 1 1 2 3 | 379 | 635 | | broken |
| the fix | 5002 | 90 97 95 80 71 79 87 84 80 86 85 85 85 85 88 | 0 | 0 | 1.1, 1.9, 7.7 | holds |
| c0530b9 | 29113 | 81 96 95 83 71 77 76 67 74 76 80 76 80 75 83 | 0 | 0 | 9.7, 10.0, never | broken |
| c0530b9, again for its records and a profile | 25006 | 82 96 97 69 48 81 62 62 74 62 49 43 28 28 36 | 8 | 18 | 6.0, 7.2, 9.5 | broken |
| steps 1 to 4 below | 6660 | 70 89 94 88 72 73 80 78 74 83 84 83 71 81 85 | 0 | 0 | 4.5, 5.3, 12 | broken: two streams out for 6 s |
| and 5, and shedding the largest customer first (not kept) | 21894 | 59 42 45 39 27 28 25 14 30 30 53 34 19 20 18 | 0 | 1 | 8.5, 9.1, 13 | broken |
| all five | 12798 | 90 97 97 78 61 76 71 82 88 88 89 89 90 89 88 | 0 | 0 | 6.3, 8.9, 9.9 | holds |
| and other fixes of that day, in version 6 | 12557 | 93 98 96 84 57 81 69 79 89 96 96 97 99 93 91 | 0 | 0 | 5.5, 6.9, 17 | broken: two streams out for 6 s |
| and shunning and the later mends, at 9087f5b, on a quiet machine | 21915 | 55 73 59 51 24 36 42 54 56 47 37 47 46 36 46 | 0 | 6 | 22, 23, 26 | broken: traffic and sealing. 43% of all packets lost; why was not traced |
| and no shunning where [over 64 are `congested`](../fixed/lossy-hubs.md), beside compilers | 15774 | 95 98 98 76 58 52 32 43 50 55 54 56 56 57 58 | 0 | 0 | 2.9, 3.0, 9.6 | broken: traffic. 31% of all packets lost |
| and nearly all later fixes, at bd704a3, on a quiet machine | 12249 | 93 95 95 78 54 71 57 37 64 76 71 68 79 71 69 | 0 | 0 | 10, 13, 20 | broken: three streams out for 6 s. 23% of all packets lost |

**What admissions left.** No core is idle in those runs, and `--squeeze`, which takes half the cores from second 40 to 60, never held. 160 routers on 8 cores do the same, and there every debit was logged. [The rules](../../../docs/reference/policy.md#overload) had five faults.

1. *Sound segments.* Packets do expire beside a router that stalls, and its judges are hubs that keep up. They waited for 2`f` + 1 neighbours to answer a probe late, which a hub seldom sees, and a router with eight links never. Now a neighbour that says for 3 s that it lags counts too, and hubs tell their neighbours. (The 3 s came last, so that one pause of a whole host is no shortage: only seed 12798 and later runs have them.)
2. *Debits from the shortage were kept.* They gave verdicts once it was over, and until then each such segment sent four times the summaries. Now they are dropped, and [lasting loss](lagging-judge.md) is judged apart.
3. *Failing links kept the mesh down*, as each costs all 640 routers up to four advertisements. A router no longer counted as lagging after a wait of 2 s, so the slowest ones reset their links for expired packets. Hubs gave up on a first long stall, or closed the link as too slow.
   Now lag is as of the last poll, and amid stalls a router is as patient as in a storm. One that lags also searches for paths as seldom. In a squeeze the ends of links logged 30 failures, where they had logged 1,400 with only the first part of this.
4. *Attackers that were accused, and never named.* An ingress that lagged examined only if the answer to its own trace came back in time, and the liar relays that answer. Now the accusation will do. And its one trace a second went to any of its many losses, so its copies are no longer rationed with those. Both were found by reading; the old runs' records were gone.
5. *A router that polled five times a second used a fifth of its links*, as a turn earned at most 40 ms of them, and its queues dropped the rest. One that lags now earns 200 ms. Overflow in the mesh fell from 110,000 packets a second to 30,000.

| `--squeeze` | seed | delivered, % in each 5 s from second 35 | sound, but `lossy` | not sealing | named (s) |
|---|---|---|---|---|---|
| admissions alone | 5159 | 86 29 4 10 9 6 10 14 16 12 9 9 18 27 41 36 36 | 375 | 318 | 5.9 |
| no strikes amid stalls | 5530 | 72 5 0 0 0 0 3 2 7 8 16 12 23 26 25 15 35 | 126 | 635 | 39 |
| the same with other fixes, profiled | 27308 | 74 8 0 0 0 3 1 4 1 0 2 0 2 1 1 1 0 | 277 | 635 | 9.6 |
| and while the storm lasts | 11683 | 46 13 2 0 0 3 20 18 31 24 27 36 42 33 44 46 58 | 116 | 15 | never |
| 1, 2, 4 and lag as of the last poll: holds | 10034 | 59 32 10 3 0 12 33 30 68 78 75 61 75 69 58 76 76 | 0 | 0 | 12 |
| 1 to 5: holds | 11683 | 81 46 40 36 30 50 75 77 82 80 83 77 83 85 80 78 77 | 0 | 0 | 14 |

All shared the machine with other work of low priority. No run blamed a correct router, or disputed an epoch.

**What is left.** The machine is still too small for the scenario's rate: a quarter of all packets are lost, and the file's limits are missed. An ingress that must shed over half breaks the check that traffic keeps flowing, and which one does depends on the seed. It is worst while the accusations spread, when small routers stall for over 0.5 s; the last run's two outages came then, and were not traced further. So `bench/crowded` has not held on five seeds in a row.
To shed the largest customer first made that far worse, since the streams are the largest. And where at most 2`f` routers stall, `f` of them could be pretending, so they are judged as any others.

**Test.** The simulator has no CPU to run short of, so `AMeshWhoseRoutersAllOverflowAtOnce` counts the cause: in a ring of 32, at most 10 writes in 5 s, and as many messages on a link. Before, a router stored 36 to 40 records in that time. `tests/core/admissions_test.cc` has the rules. `AJudgeAmidRoutersThatStall` gets three sound segments `lossy` without its rule, and `AJudgeThatSeesFewRoutersStall` is expected to fail.
The later faults have `tests/sim/shortage_test.cc`, `AnInvestigationThatLags` and `AnOverloadState.StillLagsWhileItWaitsLongForItsNextPoll`.

**Cost.** A new message. `congested` is no longer sealed, so routers may differ on it for some seconds, and in a busy mesh it takes up to a second for each hop. Old records of it are dropped at the first start. A second new message, `shortage`.
A router is now amid stalls for as long as enough of its neighbours lag at all, which is the whole of a run here. Meanwhile a dead link takes four dead times to notice, and a dropper that contradicts nobody earns a verdict only for lasting loss. A router that lags sends bursts of up to 200 ms, which a wire with small buffers must repair.

**Second reader.** A tester ran meshes of 5 to 32 processes, and not the 640. All 32 routers of the ring came to hold all 32 admissions; admissions outlived crashes with kept, torn and empty disks; and three stalling routers got no verdict, where the old code gave five. With background traffic, one stalling router still called a sound segment `lossy`.
By reading, three faulty routers of 640 could keep up a storm, and with it a judge that had lagged once out of office for ever. That now ends after two minutes: `AnOverloadState.IsAmidStallsThroughAStormThatFollowsALagButNotForEver`. And since no seal holds `congested`, the audit had stopped checking that all routers learn of it; it has a check for that again.
Another reader went through the audit's edits. `testbed/audit/check` and `rest.py` only add that check, `congested_reaches_every_router`. `epochs.py` and `strain.py` pass over nothing but `congested`, which is no longer a record or sealed; their limits are unchanged.

A third tester tried the later rules on four to seven processes, with no attacker. A router that was paused for 1.5 s in every 2.5, amid a shortage that its judge saw and with a dead time of 800 ms, was `lossy` after 49 s, by the rule for lasting loss; 29 s of that gave no verdict.
One that ran for 25 ms in every 205 overflowed its wire with its bursts, and that was `lossy` after 12 s, where the older code only called the router `congested`. And beside three laggards a transit router's crash cost 0.89 s, against 0.26 s without them and the 0.5 s that are promised.
[The first is mended](../fixed/lagging-bursts.md). So is the second, as traffic [leaves a silent link](../../decisions/fast-reroute.md) before it is down: `LosesAtMostHalfASecondToACrash`.

**Stalls that last.** The paused router's segment loses 3 to 7% for a minute, so promise 2 demands its exclusion, and a dropper can pause just so. The tester's test, which wanted no verdict, is therefore replaced by `AvoidsStallsThatLastAMinuteOnlyUntilTheyEnd`.
A judge amid stalls whose next hop stalls now says `unstable`, with a probation of 30 s that doubles at each relapse. A dropper can feign that (`IsExcludedWithinAMinuteThoughItLagsItself`): it then returns sooner, and gets its victims back. But it has no verdict at all there if it spares one interval in nine.
A judge sees only its neighbours stall, so lasting stalls further along a segment still make it `lossy`. This was not run with 640 processes.

**Tried for the crash.** To be patient amid stalls only with a neighbour that has itself stalled. The crash then cost at most 0.5 s, but a first stall failed a sound link at both dead times of `FailsNoLinkForAFirstStall`, and failing links are what kept the mesh down.
Until it ends, a first stall of 0.7 s is the same silence as a crash, so no dead time passes both tests. To move traffic off a silent link without failing it was not tried.

**A lead for stalls two links away, which is not in.** A judge amid stalls could say `unstable` for lasting loss on any segment of over three routers. With that prototype `CallsNothingLossyForStallsTwoLinksAway` had nothing `lossy`, and the other tests of a shortage were as before.
Two adjacent droppers that blame their wire gain the same without feigning a stall: their segment was `unstable` in place of `lossy`, as soon, and was readmitted after 160 s, where it had stayed out to the run's end.
No scenario of `tests/sim/regressions` changed its outcome. It came too late for the whole suite, a second reader or a run of 640 processes.

A tester read `AvoidsStallsThatLastAMinuteOnlyUntilTheyEnd`. It allows a verdict where the old test allowed none, and rightly, as the brief demands one for such loss; it pins the one verdict and its end.
But it left no test for a paused router that is called `lossy`. On real processes, one that stalled two links from its judge was so after 47 s, and not if it stopped after 30. `CallsNothingLossyForStallsTwoLinksAway` is expected to fail.
In one real run with the stalls next to the judge, the stalling router also became `unstable` as a whole after a minute.

**On twelve routers, in the outside check.** Six runs at a load of up to 394 on 32 cores broke row 22 twice and row 4 three times; [three at a load of 18 to 57](../../../testbed/promises/RESULTS.md#the-control-at-66cc49b) broke neither. The shortage explains row 22: while a customer of 100 packets a second got under half, for up to 12 s, its ingress lagged under another's surge and shed some 27,000 to 30,000 packets. So an ingress that lags does not shield a small customer.
It also explains two sound links that became `unstable` in row 4: one end lagged, and twice fell silent. It is not shown to explain that row's five `lossy` verdicts, whose judges logged no lag at the time.

**What 0.2.0 costs at 640.** On a slow machine, three runs of `bench/crowded` left 0, 0 and 161 routers not sealing at d0ea2076, and 112, 388 and 12 at 11cc248c, which also lost more CPU to its host. So the same seeds were run again, in turn, on 32 quiet cores. All six runs are `BROKEN`: in each, some stream is out for 10 s or more.
In none was a correct router blamed, an epoch disputed, anything sound `lossy` or `unstable`, or a router not sealing.

| | seed | packets/s a router | lost, % | outage, s | bypassed, excluded, named (s) | seals | control, % | user + system CPU, s | real time, s |
|---|---|---|---|---|---|---|---|---|---|
| d0ea2076 | 2647 | 10,251 | 36.8 | 12 | 40, 42, 46 | 19,050 | 1.53 | 2,005 + 614 | 130 |
| d8c9efc6 | 2647 | 9,747 | 38.0 | 11 | 31, 36, 45 | 20,066 | 1.54 | 2,069 + 603 | 139 |
| d0ea2076 | 61 | 10,976 | 35.4 | 10 | 39, 40, 43 | 25,087 | 1.22 | 2,023 + 601 | 128 |
| d8c9efc6 | 61 | 10,532 | 36.9 | 21 | 18, never, never | 30,440 | 1.32 | 2,064 + 596 | 137 |
| d0ea2076 | 7 | 10,769 | 36.0 | 11 | 9.1, 11, 13 | 30,156 | 1.36 | 2,008 + 602 | 126 |
| d8c9efc6 | 7 | 10,999 | 34.9 | 11 | 14, 17, 22 | 30,540 | 1.34 | 2,038 + 619 | 138 |

Both versions skip 43 to 64% of their epochs, so a slightly slower machine is the likely reason for routers that seal nothing for 20 s. In seed 61 an attacker's harm ended, but not every router came to exclude it. That run's records were not kept, and the cause is not known.
On 96 routers at 1,000 packets/s, in six pairs of runs, the routers took 117.7 s of CPU before and 121.7 s after (means; more in every pair). The profile has no new hot spot: `notice_restore` and `Canvass::poll` take 0.2% and 0.1%. One pair under `strace` made 10,603 and 10,306 syncs.
A cold start of those 96 takes 5.6 s where it took 2.5 s, as a router waits for delta before it takes a closed island's history as whole. The 9 to 12 s more of real time at 640 lie outside the scenario's 75 s, and were not split between start and end.

**More runs.** Three earlier pairs at 11cc248c, on a machine of family 25 whose host took more CPU from today's runs, had 112, 388 and 12 routers not sealing against 0, 0 and 161, and lost 40 to 47% against 39 to 42%. One of today's called five sound links `unstable`.
One run of `bench/crowded` at b78faa9c, on 32 quiet cores of family 26 and seed 22770, kept every promise and missed the limits: bypassed in 11.1 s, excluded in 11.6, named in 16.0, 23.3% lost, 13,951 packets/s a router, 1.06% control.

**On 12 cores** the routers that stalled were the smallest, which the lab starved, and they were ends of every segment that got a verdict. [Both are mended](../../decisions/twelve-cores.md), as far as a cut shows.

**A cold start of 3,200 real routers** took 15 s with five on a core. With ten on a core of some hosts it did not end, with no traffic: links failed, 1,000 were called `unstable`, and that news kept every router busy.
No test has that case. The simulator shows its beginning: [352 routers with 0.012 cores each](../../decisions/flat-cost.md) log up to 211 link failures in their start, but do converge.

**After long pauses** a mesh that is short of CPU can stay collapsed. [The causes are traced](../../decisions/collapse.md), and `bench/stalls.py` shows it. Routers [now do less amid stalls](../../decisions/doing-less.md), which ends it in a simulated cut unless that is starved even at rest. `tests/sim/stalls_test.cc` has the rules.

At full size, [news of waiting summaries](../../decisions/the-kick.md) then kept up a storm. That is mended: nine routers in ten seal within 15 s, and the last after 29 to 42.
