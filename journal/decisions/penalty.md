# One penalty

The first version had five ways to remember trouble that proves nothing: occasions on a wire, flaps by link and by router,
doubt, and votes on overload. None saw a wire that lost 20% and was repaired, or a blackout every 64 s. They are now one
decaying figure for each link and segment ([the rules](../../docs/reference/policy.md#the-penalty)).

## A bad wire

The receiver sums the counters that it missed, less an allowance (Page's cumulative sum).

- **The allowance was to be 2%.** But then a wire that loses exactly 2% is a random walk with no drift, and needs minutes
  for one strike. Half way between a sound 1% and a bad 2% separates them soonest, so it is 1.5%. In 30 million datagrams at 1% in
  bursts of 5, the unit test sees no strike.
- **The sum counts datagrams, and an idle link has four a second.** A wire would never be judged once its traffic had left,
  and would pass any probation. So a suspect wire is probed. It stays out while it is bad, and returns 30 s after it heals.
- **All links share a socket.** A neighbour that floods it makes every other wire look bad, so a second in which the kernel
  dropped something does not count. That is the only way we found for a third router to move the sum, if capacities are
  certified truly. Traffic that overfills a wire with no certified capacity does make it `lossy`.

| | verdict after |
|---|---|
| `out-of-order.yaml`: 10% lost, 1,000 packets/s, simulated | 14 to 20 s |
| plain routers, CUBIC at 80 Mbit/s, nftables drops 20% (`tests/e2e/test_bad_wire.py`) | 8.8 s |
| the same at 2% | 16 to 18 s |

## Failures

Two failures in 70 s are `unstable` for 30 s. With that alone, an attacker that resets a link after each drop had its
victims back after half a minute, again and again. A long first probation would keep a hub out for ten minutes after two honest
crashes. Only the pace tells the two apart. So failures within 10 s of each other are one *episode*, which also keeps one
stall from counting twice, and the third failure of an episode is ten minutes. An attacker that resets more slowly gets the
doubling probation, and with it a moment's harm after 30 s, then 60, then 120.

Two things that we had not foreseen:

- A liar that lures a site to a false time makes it step twice, which fails the links *within* the site twice. They became
  `unstable`, and the clock vote then no longer counted them. A step now clears the penalties, as a restart does.
- Copies for cross-examination went on through an `unstable` router, which went on resetting links that its neighbour's
  customers needed.

Not mended: two routers in a row that drop 2% of *all* transit and reset a link each time are left by their busy routes in
seconds. But a thin route fails its link too seldom for a verdict. On two seeds of six, a stray packet was still being harmed after 34 s.

Doubt avoided a router that a neighbour had just lost, to save trying its links one by one. Now its other neighbours
demand an answer as soon as they hear of it.

The price of `unstable`: in `honest-storm.yaml` and `calm-after-storm.yaml` the hub fails twice, and the mesh does without it
for 30 s instead of 5.

## The dead time

It now adapts to each neighbour, and is never over before a probe has had its chance. That also made short settings usable:
at 100 ms no probe used to be sent at all. A killed transit router costs a stream 100 ms at `dead_time_ms: 100`, against 127
for FRR with BFD at 3 x 50 ms ([table](../runs/earlier-results/frr.md)). With that setting, GEANT as 40 processes at 20,000
packets/s a router on 8 cores had no link failure in ten minutes.

## A shortage of CPU

[The votes](../replaced/overload.md) are gone: a word about CPU is a free excuse. We tried what was left with labs on too few cores, in which
every customer surges for 45 or 60 s and a router lies (`scripts/bench shortage`). One run each.

| | GEANT, 40 routers | Sprint, 315 routers on 6 cores |
|---|---|---|
| a judge that lags counts half | 1 core: 98 and 100 false verdicts, no recovery | 869 false verdicts; sealing stopped; no recovery |
| it counts nothing, and begins one trace a second | 1 core: 5 and 0 false verdicts, and only the second recovered. 2 cores: 0 | a lighter load: 0, and epochs went on. But 106,000 moves made so many segments that it did not recover |
| and it looks for no better routes, and always takes a twentieth | 2 cores: 0, 0 and 3 false verdicts, and all recovered. 1 core: 0, and recovered; with a surge of 20 times, 11 and no recovery. The liar was always excluded, in 9 to 25 s | 3 false verdicts, epochs went on, and the liar was excluded in 40 s. No recovery |

**Our wrong guess** was that a lagging judge should count half. A shortage lasts longer than six strikes, so that only puts
the verdicts off, and each then costs every router a write and a search. It now counts nothing. So an attacker that can
make a segment's end lag is safe from that end's strikes, though not from contradictions, nor from the segments that begin one router earlier.

**What is left.** The two runs that did not recover were short of CPU again as soon as a hub was convicted, on machines that had
little to spare before the surge. We have not shown that the detours alone explain that. A router that stalls for half a second again and again, behind a judge that keeps up, does lose packets, and its segments become
`lossy`. Nothing that the judge can see tells it from a dropper. And an ingress that lagged at first shed all its customers alike, so a
thin stream could get a twentieth. [The promise audit](../runs/promise-audit.md) found that on a router that was only scheduled badly, so the first version's rule is back: flows
that are under way keep 2,000 packets/s.

*Since amended.* That favoured the measured streams, which are one flow each, over a background of new flows. The 2,000 packets/s are now spared whoever sends them. With one of two
ingresses scheduled badly for 20 s, at a light load, the share of all offered packets that was lost was 9% with nothing spared; 3% with old flows spared, or 7% if all
flows were new; and is now 0%.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#the-penalty) leaves out, as they stood at `010bce74`.

While its state is `catching_up` an author lifts only the verdicts of its present branches.
A declaration says what was left of its probation at the signing (`probation_s`), and the author keeps the probations of its verdicts in force on its disk. So they outlast a restart or a step of the clock. If its store is not whole, it begins each of them again at its start; if it has lost them, the one that was signed. So a verdict is signed anew once its probation has over one and a half times as long to run as it said.
A pardon ends the probation of every link and segment that holds the pardoned router, and cancels their penalties and debits. An author that has lost its disk gives no probation to a declaration that is no later than a pardon and carries the dead key's certificate.

**A bad wire.** Once a second the receiver adds to a sum the counters that it missed, less 1.5% of those sent. The sum never
falls below zero. At 200 it is a strike, and is set to 100. A second sum leaves out the *cuts*: gaps of over 8 datagrams after 40 ms of silence. If that is under 100 then, the offence is no strike, and can lead only to `unstable`. While it is above 50 the receiver probes the link, with up to 333
datagrams a second and 2% of its capacity, so a wire is judged, and cleared, even after its traffic has left. Losses do not count
in a second in which the receiver's own socket overflowed, nor in the next. Only the link's two ends and its wire can
move the sum. But a link that is certified for more than its wire carries does lose datagrams, and becomes `lossy`.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "The penalty":**

| offence | adds |
|---|---|
| a packet comes over a link that is not on its route | a strike |
| in a trace, the asker's neighbour says that it is blind to a fresh packet, or that it was over 1.75 s old | a strike |

| offence | adds |
|---|---|
| an interval of under 10 packets goes unanswered because links keep failing | 1, as a failure |
