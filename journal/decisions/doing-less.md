# A late router does less

**The problem.** A shortage of CPU fed itself: [three loops](collapse.md) were traced at 640 processes. This page builds the cures, and finds two more causes.

## The rig

    bench/stalls.py --sites 7 --seed 70106 --end 35 --duration 70 --pps 300 --wide --simulate 0.005 --paused 0.1 --longest 6 --together 4

That is the kick on 112 simulated routers, each charged for its work, and takes 80 s on one core. Without the pauses it loses 0.3% and names every attacker in 4.4 s, even on 0.004 cores.
It is harsher than real processes in one way: all routers have equal weight, so a hub gets what it needs only while others idle, and nobody sheds at so low a rate.
All 640 simulated took five minutes on four cores, and were not used. At a low rate with capacities, control traffic fills the links, which is another collapse: hence `--wide`.

## Two more causes

**D. A router that stalls is sent more.** After two tries, its neighbours resent their two oldest datagrams at every poll, and probed ever more thickly. Each had to be read, and each probe answered.
In one collapse repairs were 180 MB of 295 MB of control traffic. To double the wait was not enough (116 MB in the kick): late receipts make each datagram the oldest in turn, so each was sent twice.
Only the last one is resent now, as in TCP's tail loss probe (31 MB).

**E. Delay made suspects.** An ingress that itself kept up took "packets were held up" and "reports went missing" for an attack. Those were 2,200 of 2,550 moves after the pauses, and each new route has new segments to audit.

## The rules

[The manual](../../docs/reference/policy.md#stalls-all-around) has them. All but the repairs need `shortage` from more than `f` neighbours, so faulty routers cannot bring them about where no correct router sees one. Where one does, [a single neighbour's stalls were enough](../runs/second-reading-speed.md#found) at first, and the figures below are of that rule. A stall must now be the router's own, or be reached by more than `f` neighbours; one neighbour's bears only on the link to it. And all follow the length of stalls that have *ended*, as a silence may be a crash.

## What each gains by itself

One seed each, with the switches of [the patch](doing-less.patch). Rates are of the whole mesh, for each second from 60 to 70, which is 25 s after the last pause. At rest it makes 44,000 hops and 290 kB of control.

| the kick, with only | thousand hops | link ends fail | control, kB | lost in the run, % | not sealing | sound: `lossy`, `unstable` |
|---|---|---|---|---|---|---|
| nothing | 29 | 14 | 7,100 | 43 | 5 | 0, 1 |
| the longer dead time | 37 | 12 | 5,900 | 22 | 5 | 8, 5 |
| the doubling wait and last datagram of repairs | 32 | 13 | 7,200 | 42 | 6 | 0, 0 |
| fewer greetings | 31 | 7 | 7,100 | 45 | 12 | 0, 0 |
| spaced advertisements, by offers | 35 | 21 | 4,300 | 35 | 1 | 1, 0 |
| all but the rule for suspects | 40 | 5 | 3,900 | 11 | 2 | 0, 11 |
| **all** | **44** | **0** | **1,600** | **5.7** | **0** | 0, 4 |

No cure ends it alone. Fewer probes act only with the longer dead time, and were not measured apart.

Loop B, on links with capacities: `--pps 2000 --simulate 0.009 --paused 0.33 --longest 1.2 --duration 50`. No link fails. At rest it makes 224,000 hops.

| with only | moves a second, in the pauses | segments at the end, thousand | repairs, MB | thousand hops, 5 to 15 s later | lost, % | slowest exclusion, s |
|---|---|---|---|---|---|---|
| nothing | 470 | 56 | 290 | 186 | 30 | 11.7 |
| one move for load in 2 s | 130 | 29 | 262 | 177 | 33 | 3.9 |
| no suspects for delay | 390 | 50 | 303 | 191 | 26 | 6.1 |
| **all** | **70** | **25** | **3** | **211** | **23** | **5.1** |

With pauses of up to 2 s for a third of the time, on 0.004 cores, the old code never recovered, lost 25% and left one attacker unexcluded. With the first cures it lost 1.2%, and excluded all within 4.7 s.

The rule for silence (cure 1) was not measured apart in the rig. `ALossJudge.PassesOverSilenceInAShortageOnlyWhileItStoodStill` shows it.
Its test against a dropper that withholds summaries amid a shortage found that this took 62 s, beyond promise 2: the ninth interval waited for five questions of its own. Intervals that are still being asked about now complete the nine. A second reader found that one question was enough for that, even about an interval in which the judge stood still. It takes two, and no standstill.

## Real processes

`--sites 5 --seed 70109 --paused 0.33 --longest 2 --cores 2 --end 35 --duration 60`, on four cores of a busy host. One pair, and the new programs had other changes too.

| | link ends failed | slowest exclusion, s | lost, % | hops 5 to 15 s later, of the first rate | sound things excluded |
|---|---|---|---|---|---|
| dcf500b4 | 848 | 16.3 | 39 | 83% | 0 |
| with the cures | 74 | 5.5 | 46 | 74% | 0 |

So the loss was no better, and one attacker was excluded but not named. A cut that small does not collapse.

## What is left

- **The first long stall still fails links,** since nothing tells it from a crash: 365 link ends in the kick. Attackers were then excluded only after 17 to 39 s, and the last router sealed 17 s after the pauses. On 0.004 cores the kick still does not end.
- **Verdicts without blame have no bound for the whole mesh.** To hold them back would delay promise 2. The four `unstable` above came 5 to 25 s after the pauses.
- **An ingress still sheds victims and their copies** with the rest.
- **A judge that does not know of the shortage** gets no credit for a crash that is advertised late. It can call the crashed router's segment `lossy` if there is no backup. Asking for more than `f` witnesses makes that unlikely, and not impossible.

## Weighed, and wrong guesses

- *Sixteen dead times in any shortage,* as first tried. Harrowgate's routers say "shortage" from second 0, so a site's failure would always be known 10 s later.
- *Only in a storm.* The rig collapses at 20 advertisements a second, where a storm takes 89.
- *Backing off repairs to any neighbour that lags.* It gave datagrams up on a lossy wire (`ATrain.ThatIsRepairedAcrossARenewalOfTheKeysEndsNoSession`), since there the time for repairs is not longer.
- *Twelve dead times* is what an ingress's three backups last. Stalls use those up, so amid long ones a silence of four dead times is heeded anyway: a crash then costs 3.6 s at a dead time of 0.8 s.

## A dead link stops no seals

In a storm, a router with a slow neighbour stops sealing after 10 s. A neighbour that was given up counted as slow for another half minute. No record waits for a link without a session, and when it is back it counts again.
So promise 4 rests on what it did: a record that comes late after a cut takes the seal back. In `AStormThatLasts` a dead router's neighbour seals 18 epochs, where it sealed none.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Stalls all around":**

| after a stall of | the router |
|---|---|
| over 0.25 s, for 5 s | moves one bucket in 2 s for load. It suspects no route for delays, missing reports or failed links, and for excuses only after a lone loss. Victims move as ever |
| over the dead time | gives every neighbour four times that stall, up to twelve dead times or 10 s. It sends an eighth of the probes, and leaves half the stall between handshake messages, up to 2 s |
| the same | leaves twice the stall between its advertisements, up to 10 s, and passes others' on only by [feeds and offers](../../docs/reference/policy.md#flooding). Drains, a shutdown and new certificates do not wait |

The longest recent stall counts that it has had itself, or that more than `f` neighbours have reached, and halves every 10 s. One neighbour's longer stall counts only for the link to it. A crash is then advertised later, and [fast reroute](../../docs/reference/policy.md#fast-reroute) carries its traffic meanwhile.
