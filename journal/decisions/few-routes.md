# Few routes, and flows that stay whole

## The problem

At 640 routers with 1% loss in queues a router held 970 segments, against 92 with no full link. Every route also wakes links,
and each of those costs a small datagram a turn. With no fault, over half of one stream arrived out of order. And in `cascade`
the parts of a victim that fits no link began to move only after 4 s.

## How we measured

A simulated `harrowgate` takes about an hour of CPU. So most figures here are from a **model**: the real steering loops on the
scenario's map and traffic, with links as max-min fair fluid queues in steps of 250 ms, and attackers that vanish as they begin.
It takes 90 s, and is in [few-routes-variants.patch](few-routes-variants.patch), with the variants that lost. Each figure is one seed unless it says otherwise.

| the old steering | simulator | model |
|---|---|---|
| ten sites, `observe_only`: segments a router; loss | 54; 1.4% | 54; 2.3% |
| ten sites, at rest | 535; 0.27% | 497; 0.44% |
| ten sites, three attackers | 1,320; 17% | 1,254; 22% |
| `harrowgate`, seed 2647: loss | 1.2% | 1.25% |

It is far off on thin links, where single packets matter (Sprint: 0.4% for 2.7%), and in its count of `congested` routers.

## Each change by itself

The model, on ten sites at rest for 45 s. Rows after the third are changes to the third.

| | segments | loss, % | |
|---|---|---|---|
| before | 497 | 0.44 | |
| nothing `congested` is shunned | 420 | 0.43 | see below |
| nor do thin buckets doubt their droppers | 334 | 0.43 | those are now rationed |
| a search prefers links in use | 244 | 0.54 | **kept** |
| and new ones count double, at the least | 219 | 0.61 | 1.5 was kept |
| one fixed scatter for each ingress | 238 | 0.50 | |
| three scatters that all ingresses share; one | 224; 222 | 0.49; 0.57 | adds nothing to links in use |
| no scatter | 246 | 0.61 | |
| small buckets ignore loss under 10% | 240 | 0.49 | **kept** as a weight |
| a move needs a least loss in bit/s | 159 | 0.76 | |
| a tenth of the probes | 190 | 0.67 | `harrowgate` then loses 4 to 8% |
| buckets three times as large | 270 | 0.65 | |
| never look home | 337 | 0.44 | |

The model, on `harrowgate` with seed 2647 for 35 s. Each row adds to the last. Datagrams are thousands a second, if a link that has packets sends one every 20 ms.

| | segments at 15 s; at 30 s | datagrams | loss, % |
|---|---|---|---|
| `observe_only`, no attack | 124 | 253 | 3.2 |
| before | 721; 1,282 | 598; 672 | 1.59 |
| no shunning or thin doubts; links in use; large buckets first, four times as fast | 313; 580 | 445; 543 | 2.03 |
| a link is free up to 0.85, not 0.7 | 254; 456 | 387; 473 | 2.06 |
| probes book their room | 247; 445 | 383; 475 | 1.89 |
| up to four more trees a round under heavy loss | 248; 446 | 386; 475 | 1.84 |
| a loss of a quarter makes any bucket large | 251; 462 | 386; 476 | 1.72 |
| a probe for 200 packets, not 800 | 267; 519 | 390; 483 | 1.48 |
| **as built** (three times as fast), with no thin doubts | 260; 511 | 386; 485 | 1.52 |
| as built, with all of them | 309; 634 | 433; 532 | 1.42 |

The product allows one thin doubt in 5 s, so it should lie between the last two rows.
One run of 640 processes ended with 421 segments a router, but ingresses that lagged did not steer in it. The run behind the 970 was not repeated in the simulator.

**Wrong guesses.** Fewer probes are no way to fewer routes: once detours are shared, more probes cut loss and cost few segments.
Patience that recovers gained 5% over 150 s, and was left out. So was a charge for each new segment of a candidate.
The knee at 0.85 cost GEANT a sixth more loss at rest (six seeds), so it holds only above 64 routers.

**What is left.** After the convictions 300 segments are out of reach: a hub's traffic must be spread over hundreds of links of 1.5 Mbit/s.
The links that lose most then are those of edge routers that have lost their one wide link, and all their others are full.

## Shunning

The model, on ten sites for 150 s, with the new rules and a fixed number of routers `congested`:

| shunned | segments | probes a router | searches | loss, % |
|---|---|---|---|---|
| none | 141 | 68 | 46 | 0.21 |
| 2 | 257 | 207 | 115 | 0.20 |
| 7 | 427 | 652 | 167 | 0.20 |
| 30 | 420 | 587 | 221 | 0.18 |

Shunning alone was not measured at 40, 315 or 640 routers; [its page](../bugs/open/congestion-excuse.md) has older figures for the first two.

So it gains next to nothing with no attacker, and never comes to rest. But its tests demand that traffic which loses nothing leaves such a router,
and we found nothing simpler that does so. It stays, and stops sooner in a large mesh: above 2,048 divided by the number of routers, but never
at `f` or fewer. **That is a loss:** among 640 routers a dropper that is only `congested` keeps its unharmed traffic once `f` others are so too, where it took 64.
The ration of thin doubts is one too, for [a thin victim](../bugs/open/thin-victim-comes-home.md) whose ingress has many other thin routes that lose packets.

## Splitting

With no fault, an honest queue became a suspect, and a flow was split to leave it. A queue's overflow alone now splits no flow.
On Sprint's map with the traffic of `stay-home`, that took `reordered` from 57% to 0.1%. Loss is 2.3% (two seeds), against 3.3% with `observe_only` (one).
On GEANT at most 0.1% is reordered in eight seeds, with 2.1% lost against 2.5% (one).
Harrowgate was not measured, and the commit that began it was not found. We suppose that it was the one that gave victims a third of a full link, and not four fifths.

In `cascade` a flow drew a whole new patience after each probe that found no room, and its eight parts shared one search, and so one way.
It now looks four times as often, and each part searches anew. Cut to 23 s, `outage_s` was at most 2 on six seeds, with a mean of 1.3; before, three had a mean of 2.7.
**At full length it still misses on two seeds of six,** its own among them, with 3 s against a limit of 2 (8 before). The cut's surge is shorter, and other parts had changed in between.
A flow that is too large for every link by less than a quarter stays whole, and loses that much: one stream of `site-lost` loses 10%, probably for this reason.

## An ingress that lags

With 640 processes a victim lost over half of its packets for most of 30 s after its bypass. Its ingress lagged from second 8 to 47, and one that lagged did not steer at all.
The first round after that mended it. Such an ingress now moves the buckets that lose over 5%, if the load notes explain as much.

## Routers that return

Their links come up one by one, and all traffic rushed onto the first. In a large mesh a bucket now probes a thinner home first.
In the model of ten sites of which three return, the streams' loss fell from 5.2 and 5.9% to 3.1 and 3.4%, and their moves by half. On GEANT it was no gain (17.6% against 17.4%).

## [A wider way](few-routes-wider.patch), which is not in

`honest-storm` missed on its own seed, with an `outage_s` of 4 against 2. While `at` was paused, the stream took 30% of a thin link and lost half of its packets for 8 s. Every search returned its own route.
We guessed that the rule against ways that lose more held it there, and were wrong: by the prices, no other way was cheaper.
A further search, for a flow of over a quarter of its link that loses a quarter, left out links that are thin and full. The stream then moved after 1.8 s and lost nothing, and seeds 5, 101 and 102 held.
But the marginal scenarios then had three unlisted failures, where two are allowed: `two-attackers-that-reset` on two seeds, and `fuzz-62` on one. They were not traced.
The scenario has since held on its own seed, just at its limit, after a change to fast reroute. The cause remains.

**At eb590e1d it failed the gate on seed 101,** with an `outage_s` of 3. While `de` is down, the stream takes 28% of each way that is left, and 42, 35 and 43% of it arrive in seconds 35 to 37 (with the first trial below).
Before thin backups had to wait 250 ms, one of the two further seeds gave 54, 38 and 40% there, which is just inside the limit.

| trial, one run each | seed 5 | 101 | 102 |
|---|---|---|---|
| the wider way, only from links of over 3.3 Mbit/s | 2 | 3 | 0 |
| [that, and a flow that loses half and has no wider way is split](few-routes-wider-split.patch) | 2, and 20% reordered | 4 | 0 |

Neither is kept. Victims are meant to get a third of a link, and this stream got about a ninth. So [the rule for the rescued](doubts.md#the-rescued-were-short-of-their-third) now holds for all victims together.
The three seeds then give 2, 0 and 0, and seed 101 delivers 53% or more in those seconds. Seed 5 is hardly better, and still at its limit. These are three runs, so part of the gain may be the new draw.

## Edited tests

`FluidMesh` has a new field, `lags`, which no older test sets.

**A second reader** agrees: it is false unless set, which is how the older tests ran.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Congested links":**

New routes cost segments and summaries, so:

- A bucket whose probe finds another route overloaded by 5% waits before its next probe, twice as long each time and longer if it is small, up to a minute. A large single flow does not wait, nor does traffic with a suspect.
- A large flow is also split if it loses a tenth at a suspected queue, or 2.5% once traffic to its egress has been attacked. In the latter case its parts move on among equally overloaded routes, since each has a share for victims.
- A large flow that loses a quarter probes for another route four times as soon if the load notes explain the loss. If they do not, it is split only once the loss has lasted.
- If a split flow would overfill a link by a third, the link is priced by that load. Its load note shows only what earlier bottlenecks let through, so the flow would otherwise leave them one at a time.
- A flow that has become whole and then loses over 2.5% is split again, and waits twice as long.
- For 10 s after it [lags or sees a shortage](../../docs/reference/policy.md#overload), an ingress moves nothing for a loss of under a quarter on links that are not overloaded, except away from a suspect.

**Starving.** A bucket that has lost 40% for some seconds, and finds no better clean route, may cross suspects and what is `lossy` or `unstable`. It waits 12 s after a suspect's last harm, and after further harm 48 s, 192 s and 10 minutes.
If an `unstable` link then fails under it, both ends are suspects.
Without an [acquittal](../../docs/reference/policy.md#coming-back) it never crosses a suspect near which test copies were harmed in the last 12 s, one that is itself `lossy` or `unstable`, or the inside of a segment that its own ingress has called `lossy`.
