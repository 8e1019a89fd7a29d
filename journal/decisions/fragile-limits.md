# Two limits that hold only for one draw

Two acceptance tests failed after abf3ee5a, which changed no rule of steering or of load. It changed the order of the simulator's random draws.

| Run | Limit | 0.3.0, its own draw | 0.3.0, perturbed | 0.4.0, perturbed |
|---|---|---|---|---|
| `calm-after-storm`, seed 116 | loses at most 13% | 10.1% | over the limit in 3 of 23 | over it in 7 of 29 |
| `rolling-upgrade`, seed 102 | at most 8 routers congested | 8 | 7 8 8 8 8 8 8 9 9 10 | 7 8 8 8 8 8 9 9 10 10 |

So 0.3.0 meets both limits by luck. The samples are too small to show that 0.4.0 is worse, or that it is not.

**What moved the draws.**
1. A status [no longer changes the router](../bugs/fixed/status-moves-buckets.md). So the simulator's check for convergence no longer made each router search its map before second 0.
2. A neighbour confirmed every version of a router's drains. That added datagrams after each drain in a scenario, and so moved the losses on that wire. With 1 alone undone, seed 102 gave 10.

**What was done.** The simulator has each router search its map, as before. A neighbour confirms drains only when it is asked, and the end of a scenario's drain does not ask; `tally drain` does.
Both changes were made to get the earlier draws back. **Neither is a cure**, and the second adds a question to the protocol that users gain little from. No limit, seed or test was changed.

## The cures

`tally sim run --redraw N` gives the routers other random choices, and leaves the seed's traffic and faults. The question for drains is gone again. The simulator's search stays, as a running router has made one.

**`calm-after-storm`.** The stream lost because [a claim did not get its third of a thin link](equal-parts.md). On four redraws of seed 116 it lost 1.8, 9.7, 12 and 5.2%, and loses 1.4, 0.7, 2.0 and 3.9%.

**`rolling-upgrade`.** A print of each drop and each objection showed who declares, and why.

| routers | while this is away | why no allowance covers it |
|---|---|---|
| `hu`, `hr`; `nl`; `gr`, `bg` | `sk`; `uk`; `hu` | the only other way is too thin, and the loss is over 1.7% of a steady segment's half minute. Promise 2 demands the word |
| `be` | `uk` | the same way, but on a new segment. Its burst lies across two intervals |
| `lu`, and by chance `de` | `nl` | the shortest detour is thin. A wider one exists, but buckets take 1.5 s to find it |
| `ro` | `hu` | **a fault of the judge.** The segment had carried packets for 5 s, but entries for the other direction counted as its six intervals |
| by chance `dk`, or early `bg` and `gr` | | traffic that leaves a `congested` router fills a thin link |

The judge counts only intervals with packets in the segment's own direction, as the manual said. Seed 102 gave 8 7 7 7 6 7 before, and 7 6 6 5 7 after; seeds 21 and 101 give 6.
The first four after it were run with a looser form, which looked only at the last seven entries.

**Not done.** A burst that may lie across two intervals, with no more packets in all, would spare `be` and `de`. But two tests of the account demand that the second interval is not excused, and they are right that it doubles the time of harm.
Detours that are chosen by width would spare `lu` and `de`, for one more search at each change of the map.

## A third test, on a busy host

`test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` failed once in CI, on a host that had other work. That is no matter of draws: **the most that `tally explain` allowed for was less than the loss.**
In the one failure that was looked into, it gave 949 to 2,075 packets, 2,210 were lost, and `b` had dropped 626 for overflow.

| Runs at once | 0.4.0 fails | 0.3.0 fails |
|---|---|---|
| 14 to 28, beside CI | 4 of 56 | 0 of 56, later and under less load |
| 20 of each, side by side | 0 of 40 | 0 of 40 |

The cause was [overflow that nobody counted](../bugs/fixed/overflow-left-out.md). The test is unchanged.

## After all the work on speed

At b9e774cb both tests hold. But of the two scenarios' first four seeds, one each misses a limit, and none did at dcf500b4: `rolling-upgrade` has 9 routers congested on seed 103, and `calm-after-storm` a settled loss of 3.7% on seed 101.
The former has 5 and 6 on two other draws of that seed. On each scenario's own seed and 201 to 215:

| seeds of 16 that miss | dcf500b4 | b9e774cb |
|---|---|---|
| `rolling-upgrade`, over 8 congested | 2 | 0 |
| `calm-after-storm`, settled loss over 2% | 1 | 4, with up to 4.9% |

So the first is not cured, and the second may be worse, though it is within its record of 30%. That is not traced.
Of 1,000 random scenarios from seed 7320000, 11 fail at dcf500b4 and 10 at b9e774cb. Eight are the same. None of the 10 blames a correct router or splits an epoch.

## Wider detours round a drain

At 3bd4ff5f `rolling-upgrade` failed the gate on seed 101, with 10 routers congested. The worker's table, or a change beside it, had only redrawn the run: 0d33c3a5 misses the limit as often on other seeds.
But that is more often than at b9e774cb, and `fr` now declares on every seed. We suppose the larger buckets of [one set of rules](one-set-of-rules.md), and did not bisect it.
A print of each objection showed no fault of the judge. Most of those segments had really lost over 1.7% of half a minute, and the rest had spent their burst.

| | congested, mean of seeds 101 to 110 | over 8 | mean of 101 to 120 | over 8 |
|---|---|---|---|---|
| 0d33c3a5 | 7.8 | 3 | 8.0 | 6 |
| 3bd4ff5f | 7.5 | 3 | | |
| [a burst that begins in a drain may lie across two intervals](fragile-limits-two-intervals.patch) | 6.9 | 2 | | |
| traffic that a drain moves takes a wider detour | 6.7 | 1 | 7.1 | 3 |

The first spares only `be`, and widens an attacker's allowance in time, so it is not kept. The second is kept, as it loses fewer packets: while `nl` is drained, traffic passes `ch` in place of the link of 1.15 Mbit/s between `fr` and `lu`.
`ch` then often declares, but those two and `de` seldom do. It costs one more search of the map for each spell of drains, and one for each egress whose detour is narrower. A mesh with no known capacity pays nothing.
The usual routes are not searched again while any drain lasts. A second reader noted that routers and costs which come later then get no wider detour, or a needless one.

**It is a gain and no cure.** The gate's three seeds hold, which is still partly luck: seeds 103, 112 and 114 do not. What is left comes from `hu`'s restart, which has no drain, and from traffic that leaves `congested` routers by long ways over thin links.
