# Are the checks still strict?

When a fault test fails, the system is mended. If the test was wrong, it is replaced by one as strict, and someone who did
not write the change checks that. This is that check. Its author wrote neither the routers nor the checkers, and ran
3,000 random scenarios from seed 31000000 at 38c4716 with each exemption undone in turn.

**Verdict.** What had been loosened is restored, or replaced by something at least as strict. No exemption touches wrong
blame, durability or agreement. **Two still hide real misses of promise 2**: under `restart` and under `congestion`.

## What had been loosened

| was | is |
|---|---|
| Where links can fill, a stream was out only if nothing arrived | Out under a half, or under two thirds of its fair share if that is less |
| No verdict under `congestion` if any link could fill | Only where the next router can see a harmed link full, or is an accomplice. A second run with the attackers drained asks whether a stream had a better path |
| A lull of 5 s ended an attack; two islands excused `restart` | 10 s; every pair of routers with another path must leave within 30 s |
| One stream with a compromised end excused a whole attack | Only the routes with such an end |
| No sealing beside late accomplices; jittered streams; spare room for streams; no stream in the link-sizing test | All undone |
| The attack matrix began at 6 s only, and was lenient to colluding `congestion` | 0.5, 3 and 6 s, with the same limits for them |
| The attacker in the full-link test harmed one packet | The queue stays full, and the test demands harm. The same 2%, 30 s on ([more](../replaced/full-links.md)) |

## What stands

| exemption | runs that fail without it | verdict |
|---|---|---|
| No verdict under `restart`, in the matrix too | 28, each with the correct routers cut apart | By the rules: [a verdict would break promise 1](../replaced/imitation.md). But see the first miss |
| No verdict under `congestion` | 6 | By the rules, but **wide**: one real queue drop in a run is enough. See the second miss |
| A stream is owed only most of its fair share | 31 | Justified: no router makes capacity. It is an estimate, twice eased after it failed runs, and lenient where some traffic has no sound path. It still catches starved streams (below) |
| An attacker upstream on every harmed route counts as the segment | 0; `hidden-behind-another` | A stated limit. Victims with another way must now leave all the same |
| The second run asks only about a stream with a sound path | 14 | Justified: in the five that were read, the stream had a compromised end |
| ...whose own customer was harmed | 0 | Justified: the rule is about the traffic that loses to the excuse |
| ...and whose way round has no link that a fault made `lossy` (1776814) | added after seed 32001316 failed; read, not run | By the rules, as such a link is a last resort. Slightly wide: it bars both routers, not the link |
| 2% may be lost as a burst silences a link | 2 | Justified: that link is `down`. The 3 s limit on outages still holds |
| ...or as an attacker's own link fails | 1 | Justified, and narrowed |
| ...or beside a test's own attacker | 0 | Justified: it records no harm. Random scenarios have none |

The review narrowed four things. An attack excuses an outage only for the customer that it harms. Victims must leave
under every cover but a borne-out `congestion`, with a verdict or without. That one needs a harmed link, not any link of
the attacker. And only an attacker that advertises a link that is down is excused for a whole hold-down. In 2,500 fresh
scenarios from seed 32000000, none failed by these.

## Later changes

Read by another outsider, who wrote neither change.

| change | verdict |
|---|---|
| The audit's "verdicts survive" stops counting at a router's first announcement (2c45256) | As strict as the rules allow. It only takes credit away: a router announces every record that it learns, and none that it loads. Run 10's lost disks now fail, 18 of 102. It still lets a conviction stand for that router's accusations, so it would not see their evidence go |
| No verdict is demanded behind a neighbour's resets (35cb16e) | Right for its seed, where the only route's link fails 40 times in 80 s, and victims with another way must still leave. But **too wide**: it also excused resets that began after the deadline, or on a link off the harmed route. The routers do give a verdict in both cases. The reviewer's narrower form, which its first author took in 03b2c8f, asks that a link of each harmed route failed throughout |

With the narrower form, 1 of 1,500 scenarios from seed 41000000 failed at 35cb16e, and that one failed without it too: in
41000507 a victim kept returning to its attacker when both of its ways were `lossy`. The routers were changed for it in 5567441.

## Misses that the checks let pass

- **An attacker that resets its links can strike one route after another.** In seeds 32001997, 32002210 and 32002369 it
  is nobody's only way, gets no verdict, and last harms 42 to 60 s after it began. No one pair of routers is harmed for
  30 s, so they pass. Counting all its harm together would be the better check, and the routers would fail it.
- **A link need only look full.** In seed 31002903 a lone router misroutes 30% of its transit for 73 s with no verdict,
  though its queues dropped 12 packets in all. Thirteen pairs with another path stay, though draining it only trades that
  loss for queue loss. In 31000162 one that is the only way takes all of a thin stream for 70 s.
- Where links can fill, only the fuzzer holds a stream to the 2% rule, and only if an attacker harms it. `tally sim run`
  and the lab do not, and nothing holds background traffic to it under `congestion`.

The checks do fail: 5 of those 5,500 scenarios, none by wrong blame. A stream got far less than its share in 31002981,
32000924 and 32001146, and stayed with an attacker beside a better path in 32001316 and, narrowly, 31000677.
Those are results at the time of the review; the routers have been mended further since.

## The hostile tests and the lab's niceness

Their author eased three tests in [tests/hostile](../../tests/hostile) after they failed, before the first commit, so the
stricter forms are lost. A third outsider compared each with its promise instead, and ran it with four seeds at f5b3acb.

| test | found | now |
|---|---|---|
| A router lured to a false time | Skips the check of promise 5, which it does fail: the stream is out for 7 to 11 s after its links mend, where 3 are allowed | **A real miss.** The outage must end within 12 s (was 14) |
| A site lured to a false time | Out for 12 to 18 s. The test allowed 35, and **ran none of the promise checks** | The same miss, within 18 s. Every other check must pass, and sealing must resume |
| A liar beside a lagging router | Three correct links are called `lossy`, and the test set no bound on that. It **ran none of the promise checks** | **A real miss**, of "a liar can only hurt paths through itself". At most three; every other check must pass; the attack must do harm |
| An impostor that drives the victim to itself | **It tested nothing**: not one of the victim's packets reached the impostor. Its proof of harm was ten packets lost in a queue | Kept under its true name, at 0.5% (was 2%). With larger forgeries the victim does come: it loses a quarter for 5 s, then 5% for 2 s, and leaves. A new test demands that it comes, that it leaves, and a verdict |

They can fail. With the clock vote's comparison of sound islands switched off, all eight lured cases do. With the ingress's
reactions switched off, so does the liar's. The new impostor test survives that, since the verdict moves the victim.

**Niceness** loosens no check. It applies from eight routers a core on, follows from the topology and the expected load,
and knows nothing of attackers or events. But it does shape a result: its weights were fitted on Harrowgate, whose hubs
starve without it. That lab stands for routers with processors sized to their load, and not for equal ones.

## The last changes

A fourth outsider read every change to the tests and checkers from f5b3acb to c1d5e38. **None loosens anything.** The
checkers only had their constants moved, and three tests of the provocateur only changed files.

| change | verdict | it fails when |
|---|---|---|
| The asker that makes correct routers `busy` asks 650 times, not 300 (86725a3) | Stricter. Its budget had grown, so it no longer overran it. It must now draw over 60 `busy`, not one, and still no verdict is allowed | one asker's word is enough: two correct links become `lossy` |
| The liar beside a lagging router (11c09f4, 2ef7d89) | Stricter: every promise, and only its own link | an overloaded router forgives every excuse again |
| The impostor with large packets (c1d5e38) | Stricter. It no longer gets a verdict because it no longer gets a packet, and the victim may lose 0.2% from the start, not only after 21 s. The queue must overflow | not tried. The test that it replaces showed the victim coming |
| Lured routers (11c09f4) | Stricter, but 49d3471 left slack: traffic is clean 4 to 7 s after a router's links mend, and 9 to 12 s after a site's. **The limits are now 8 and 13 s**, from 12 and 18. It is still a miss: 7 of the 8 cases fail promise 5 | |
| Eight attackers in `busy_test.cc` | They asserted only that nothing went wrong, so an attack that never began would pass. **Each must now play its trick.** The one that keeps packets in flight is convicted after three, and so tests little else; that is now asserted | five, with 2ef7d89 undone, and a sixth if replayed questions count. Neither breaks that one, or the one that lets traces grow old |

A fifth outsider read the three that came last.

| change | verdict | it fails when |
|---|---|---|
| The sizing of links is judged by the mean of eight seeds within a third, not by one seed within a half (dd9615e). The old test had just failed, with 1.61% for 1% | The old test was wrong: 10 of 32 seeds miss its limit at 1%, and it passed by luck. The mean is the better check of a bias, but **bounded no single run**. Now most of the eight must also meet the old limit, and each must lose something, and less than twice what is asked. Those bounds were set with the figures in view | links are sized for twice the loss, or for 0.6 of it. Both fail at 1% and at 5%; the old test saw them only at 5% |
| The audit lets a conviction replace accusations when it judges a move (4fe55b5) | Looser than before, and exactly as strict as the protocol, which said so first. All 29 moves that it excused in run 25 end at the convicted router, and only their last link had been accused | a route crosses that router, or takes the link before the conviction. Both are now tests |
| A flow whose transit router can no longer write loses nothing (a4299ab) | New, and strict | the mend is undone: 24 packets are lost |

"Within a third" holds for those eight seeds, and not for any eight. Over 32, a run loses 0.12 to 1.75 times what is asked,
and about three quarters on average. Seeds 17 to 24 average 0.53% for 1%, and would fail. So a change that redraws the runs
may fail this test again, and the mend is then to size links a little smaller.

## The second design

A sixth outsider read every change to the existing tests and checkers since bb59a2c, and ran the old limits again where
they could be run. No check of wrong blame was eased. **These are looser than they were:**

| test | change | judgement |
|---|---|---|
| The kept scenarios | Five that held at bb59a2c starve a stream at d52fc58: seeds 1043289473, 618561174, 7010566, 7029620 and 9002190 | **A real loss.** To list them in `expected-failures.txt` is looser than the old gate, which had no such list |
| Links sized by `congestion_loss`, and a stream's fair share | Each link got 40 kbit/s more for its own upkeep, and the check owed that much less | Capacity is now of the wire, so some allowance is due. But a full link with one stream spends about 12, and a dozen failing scenarios hid in the difference. **It is now 12** |
| `AnAttack`, where only excuses are found | Excluded within 25 s, or 35 under silence, from 15 | Follows from three strikes, one an interval, and the 10 s wait for a summary. The worst are 23.4 and 33.3 s. Bypass is still 5 s |
| Two malingerers, three flickerers, one delayer | Later verdicts; a segment or `unstable` in place of a `lossy` link or router; none for delay | Follows from the one penalty, and from "delay only moves traffic". The malingerers' runs had slack, and are **cut to 35 and 30 s** (at first 20 and 24) |
| Bounds on a flooder's records | 192 more; 8 for 4 | Follows from 32 slots and neighbours' complaints. **`frame` is back at the old bound**, and the least of 4 is restored |
| The antedater that corrects all its verdicts; `APlot` with `flood` | The flooder is shut out early, so they test less | Carried over to `AFlooderThatHandsOnAnAccomplicesPast`, which cannot be shut out |
| The queue's tests of ongoing flows, and their weight in the fair share | Removed with the 16-to-1 weight | Carried over to reserved packets. An unreserved flow has lost that protection |
| Verdicts on sound links | `unstable` is allowed after two faults, and a burst that silences a link counts as one | The first is flap damping. The second is more than `scripts/check-run` allows |

These are strict again, most with no change to the routers:

| test | change | now |
|---|---|---|
| Victims must leave their attacker | Not if the other way would lose twice as much | Only under `congestion`, which was wholly exempt. The kept scenarios and 500 fresh ones show no need elsewhere |
| The second run with hindsight | Skipped if the harm began in the last 10 s | Only if an attacker rests for over 10 s, which none did before |
| `AFlowThatNoRouteCanCarry` | Links of 0.23 Mbit/s, from 0.16 of payload | 0.21, which carries half the stream's packets as before |
| False witnesses | At least three accusations, from exactly three | Exactly those three links, beside segments |
| `ACover.DoesNotHideHarmToAllTransitTraffic`, silence | Bypass within 40 s, from 30. It took 38 s | 30 s, in the old run of 55 s. [The routers were mended](../decisions/summaries.md), and take 27.5 |
| `ATwoFacedClock` | Lured routers were freed by second 25 and 33, from 18 and 23 | 18 and 23. [The routers were mended](../decisions/summaries.md), and take 14 and 21 |
| `ARouterThatLagsAlone` | Stalls of 1.5 s must fail a link, from 0.8 | Follows from the dead time that adapts, up to 1 s. The jump hid that stalls of 1.0 to 1.1 s made sound segments `lossy`. **That is mended, and those stalls are a test** |
| The stalker | Moved to certified routes, with no sign that it still fills them | Queues must overflow |
| The audit's check that an overloaded router seals nothing soon after a record | Removed with that rule, and [overloaded hosts split epochs](../decisions/ledger.md) | The rule and the check are back, for a router that lags |

The rest are as strict or stricter. Promise 2's check has lost its exemptions, and lasting loss is checked on links with a
capacity. Fixed seeds replace as many fresh ones. Attackers moved to the new formats with the same loads, and the proofs that an
excuse is real, or that links are sized right, moved to runs without steering.

## The third design (5 January 2027)

A seventh outsider read every changed or deleted expectation since 27361cb. No check of wrong blame was eased.

**One deleted test hid a fault.** `EvenLossOrMarksClaimThatRouteOnly` went with the reservations. A dropper on the only way that says it is
`congested`, and harms ten customers alike, makes none stand out. So none is protected, though all fit within the floor. It took 30% for 94 s
without exclusion on 5 seeds of 5, and 2% on 4 of 5. 27361cb excludes it. The test is `IsExcludedThoughItHarmsManyCustomersAlike`, which failed when it was written.

| test | asked | asks now | judgement |
|---|---|---|---|
| The other four tests of `Claims` | who is claimed | nothing, though the class stayed | **Restored**, in `claims_test.cc` |
| Promise 2's check | exclusion for any lasting harm | `congested` will do above the floors of a full link | By design for loss. It did for altered and replaced packets too: **mended** |
| The same | | a link between two attackers counts as full | No correct router can tell. But two in a row need no full link at all, which is more than "really full" admits: the limits must say so |
| "2% for 30 s" | the attack's own rate | that, or the measured share if harm recurs in the next 10 s | Stricter. Neither rule asks anything for blackouts over 40 s apart |
| Outages (4ff81f3, 21f6bfa) | under 2/3 of the share for 6 s, or silence for 4 | the same, unless chance does it once in 1,000 | The old was impossible. It excuses nothing where there is room, and no silence worth 7 packets. It does excuse one packet a second of 1.75 for 27 s, and of 2.6 for 8. **Now tested.** One packet ends a silence, so a share under one a second is hardly checked |
| Fair share (fa7a7d0) | junk takes nothing | a hog has one share of every link | The old was impossible. Generous, since the hog need not be on that link |
| Victims must leave, from `only_when_full` (9e286a3) | another way is weighed against the rate | against the measured share | The old was wrong |
| `keeps_the_promises` | no verdict on a correct router | any that dropped a packet may be `congested` | One test needs it. **Restored**: that one names its routers |
| `AnAttack`, delay | exclusion for 1 s | for the deadline; 1 s moves the victim | Follows from the growing deadline. The two lost starting times are **restored** |
| `Intake`, `FailsNoLink...` | old flows are spared; a light load is shed | a light load is spared, a heavy one shed | By design. `StillConvictsALiar` no longer met shedding: **restored** beside it |
| Starving traffic | not back for 120 s after a second harm | back after 48, then 192 and 600 s | **Looser.** The design allows it, as no other way works |
| `AnIngressThatInventsRoutes` | at most 1,280 records | exactly one for each segment | By design, but nothing now bounds that memory |
| `AnIngressThatSavesUp...` | 3,000 reach the thin link | 3,000 reach the first router | **Looser.** Only 1,507 get so far, since the first queue drops what is above its floor. `KeepsJustWithinTheFloors` makes up for it |
| The account's and the exchange's tests of overflow (c23f412) | over 1% is a debit, or declared | the same, once a burst is spent | **Looser: a new allowance.** It is rationed and tested, but a gang now hides 37% of half a minute, from 25% |
| `HidesThisMuch` | strikes of 110 packets | of 105 | It measures the most that escapes, and 110 no longer does. The figures are unchanged |
| The audit's last resort | for `lossy` and `unstable` | `unstable` loses only to a route that is no dearer | By design, but any price above zero passes |
| `congested` needs a cause, in both checkers | | over 4 drops in the whole run | New, and far below the design's 1% |
| `ARouterThatWritesEveryRecord...` | 8 records | 9 | The old sum was wrong: it writes five slots |
| The fuzzed neighbour | no `unstable` without `h` | allowed after three restarts | The design allows it after two |
| `ANeighbourThatSendsTenTimes...` | a steady sender | one that begins anew | As strict: the same bounds, and it sends in 97% of rounds |
| `AFlowWhoseTransitRouterCrashes` (403760d; this row and those below are an eighth outsider's) | a silence under 500 ms, on one seed | that on 9 seeds of 24, and under 750 ms on all | **Looser than it need be.** The old passed by luck: 27361cb fails it on 91 seeds of 240, and the third design on 70 (medians 480 and 470 ms), so no regression is hidden. But on these 24 they meet 500 ms on 13 and 15, and their worst are 680 and 590. A median under 500 ms and a worst under 700 would be as strict, and both pass that |
| `an_unstable_link_has_a_price` | any clean route wins | one that is no dearer wins, unless the move is for load while links overflow | **Looser.** The old was wrong, since the price is finite. But `kDoubted` exceeds any sum of link costs, and a price of one unit would pass. A clean route of any cost should win, unless the bucket is losing packets |
| The core's C functions (006ae6e) | no `ldexp` | it is allowed | As strict: it is arithmetic, with no clock, input or randomness |
| `VouchesForNoMoreThanItCarried` (aae55af) | each burst is one datagram | it is two halves | As strict: the same bytes, times and expectations. The old had the meter vouch for a lone datagram, which was the fault, and a new test forbids that |
| `HidesThisMuch`, again | strikes of 110 packets escape | of 105 | As strict. Strikes of 110 are now `lossy`, so the router gained. The figures, and the overdrafts that must be excluded, are unchanged |
| `AnAccount` and the exchange's tests, again (c23f412) | overflow above 1% is a debit, or declared | the same, once a burst is spent | **Looser, and the old were right**: the design had no burst. The rule was changed to meet `rolling-upgrade`. The burst's ration is tested on both sides, and it excuses no packet within its floor |
| `CountsAPacketAsOverdue...` (3065ca6) | confirmed on 8 routers, and not on 9 | overdue on 9, and not on 8 | **A little looser.** The new rule is stricter on droppers, but the test no longer asks that the packet is confirmed. It should, on both routes |
| `ADropperOfPacketsThatAnotherHasHeld` | the dropper is excluded behind a delay of 600 ms | of 600, 1,200 and 1,400 ms | Stricter. A case of 1,550 ms failed and was left out, rightly: from 1,500 ms the holder loses every packet and is `lossy` itself (after 12 s, at 1,550), so the dropper gets nothing to drop. At 1,450 ms both are `lossy` |
| `AMalingererThatSeemsToLag` (8cc5a89; this row and those below are a ninth outsider's) | one victim gets `lossy:m3`, on one seed | two victims do, on 8 seeds | The old passed by luck: it fails on 38 seeds of 64 at 27361cb, and on 36 now. With two victims none fails, and without naming all 8 do. But it had **dropped the lone victim, and bounded neither time nor loss**: it passed with the verdict 10 s late, and with an ingress that never flees. **Tightened**: both cases run, the lone victim gets `lossy:m2:m3:m4`, all exclude within 10 s (the worst of 128 runs is 8.3), and nothing is lost from second 12. Both bugs now fail it |
| `ACover.DoesNotHideHarmToAllTransitTraffic`, restart | the last harm within 30 s, on one seed | at most 16 packets harmed after that, in 8 seeds together | The old passed by luck: it fails on 19 seeds of 32 at 27361cb, and on 23 now. Eight seeds average 8 and 9 such packets, so 16 is about as tight as chance allows. It fails without a link's penalty (18), without the ration (17), and with a short probation (37). But it asked for no verdict, and passed with an ingress that never flees. **Tightened**: `unstable` everywhere within 6 s (the worst of 32 is 4.6), and no loss from second 12, not 20. That bug now fails it. **The trickle is a real miss, and does not end**: in runs of 200 s, 11 seeds of 14 still harm after 120 s, up to 17 packets in all after the first 30 s. 27361cb is the same (10 of 14) |
| `an_unstable_link_has_a_price`, again | see above | a clean route of any cost wins, unless the move is for load, links overflow, and the bucket says that it lost packets | **Tightened** as asked above. A cheap `unstable` route now fails it, and so does a return to one. It holds for 150 moves of the latest audit, and for 769 of the three before |
| The exchange's undeclared pleas | 100 lost packets give `lossy` | 100 and 30 do | Stricter |

As strict or stricter: `PacketsTimedToExpire...`, `AnIngressWhosePacketsExpire...`, `ADeclaration` (the old rule was `forestall`), `AShuffler...`, the queue's tests, the rogue's
default summary, `strike_test.cc` (now the account's), `test_loss_is_no_contradiction`, Spin's depth, the commands, the dissector and the list of expected failures.
The tests of shares, requests and grants have no subject left.

## The marks of open bugs, and link-local packets

A second reader, who wrote neither change, planted faults at cd302bf.

**Expected failures** (`tests/known_bug.*`, `tests/sim/fuzz_test.cc`). **As strict, but for one case, which is meant:** a pinned scenario may now be listed under blame, durability or agreement,
since every open bug must have a test. The old and the new program each ran on these:

| planted | old | new |
|---|---|---|
| a failing scenario, listed under its check | passes | passes |
| it is not listed; or under another check; or under the first word of its check | fails | fails |
| it breaks a second check too | fails | fails |
| a listed scenario holds | fails | fails |
| a split epoch, listed under `traffic keeps flowing` | fails | fails |
| **a split epoch, listed under `epochs agree`** | fails | **passes** |
| a line for a scenario that does not exist | passes | passes |

Such a line excuses every violation of its check in that scenario, so a second bug could hide behind it. For those three checks, prefer a test of its own that names the figure.
`known_bug` fails if its check holds, is empty, skips or throws, and in C++ if anything fails before or after it. Two traps: any one failure within it will do, so it must hold a single check; and in Python nothing after it runs.

**`test_well_formed_packets_that_fit_arrive_byte_for_byte`, for `icmpv6` and `vrrp`.** **The old cases were wrong.** They demanded that an egress hand its host 69 packets with link-local sources,
among them router advertisements to `ff02::1`, which is [host-takeover](../bugs/fixed/host-takeover.md) itself. The new ones demand that exactly those do not arrive, and that the other 101 of `vrrp` do. The other 15 captures have no such packet.

| planted in the egress | caught by |
|---|---|
| link-local sources pass | both cases |
| no IPv6 passes | four other captures |
| no ICMPv6 passes; or nothing with a hop-by-hop header | **neither case any longer**, as nothing of `icmpv6` may arrive. The test of malformed packets in the same file catches both |

## Tests that second readers edited

A third reader read these edits, and planted no bug.

| test | edit | verdict |
|---|---|---|
| `test_hints.py` | reads the statuses that its run once ended with | As strict: the same assertions, on the very input that showed the bug |
| `test_lost_writes.py` | SQLite's own syncs do nothing; `tally pardon` runs on the failing disk | Stricter |
| `test_blocked.py`, `test_lying_router.py` | one drip in place of two; drips and requests are counted, not seconds | As strict, and free of speed |
| `test_stale_routes.py` | a control is gone; the storm runs alone | As strict: both faults are played as before |
| `test_a_pardon_waits_for_no_router_or_two...` | two more cases, and a skewed clock | Stricter |
| `ACensus.KeepsNoRecordOfAnUncertifiedSegment...` | a segment that is too long is kept for a tick | Follows [the new rule](../bugs/fixed/mixed-k.md), and still demands that the record goes |
