# Coming to rest after a conviction

## The problem

With [shared detours](few-routes.md), simulated Harrowgate held 341 segments a router at rest, but 1,256 in second 42 of seed 8, where queues also lost 6.3%.

The fluid model of that page shows why. Of its 1,370 segments a router at second 60, 588 carried traffic, and **731 had only ever carried a probe.**
That seed's convictions leave too little capacity: `nyc-e2` is offered 2.3 to 2.5 times what its one wide link carries, each way, which alone is a fifth of all loss. No route mends that.
But a search takes a link of which it knows nothing to be quiet, and there are 18,000. So it always finds another hopeful way, and the probe makes two or three segments.

**A wrong guess.** We took searches to be what makes large ingresses busy. In a profile of 640 processes they were 2 to 6% of each of the five busiest.

## Each change by itself

The model, on `harrowgate` with seed 8, one run each. It and every variant are in [coming-to-rest-variants.patch](coming-to-rest-variants.patch), against 010bce74.
Loss is that of the first 45 s. The model counts a dropped packet on later links too, so it loses more than the simulator.

| | segments at 15 s; 45 s | loss, % | |
|---|---|---|---|
| before | 275; 1,349 | 7.1 | |
| the budget of probes refills at 15% | 276; 1,137 | 7.2 | the hopeless buckets lose most, and use it up |
| never look home | 276; 1,332 | 7.1 | |
| A: a bucket's first two losses do not make it large, and slight loss wears less | 209; 1,214 | 7.4 | the first half is **kept**, and is in all rows below |
| a candidate keeps those stretches of the old route that are no dearer | 237; 1,352 | 7.1 | |
| an egress rests after a vain probe, from 4 s on | 261; 904 | 7.9 | |
| B: from 1 s on, with buckets of a quarter of a link that look twice as soon | 229; 874 | 7.3 | those buckets are **kept** |
| B, spliced, and only a loss of 100% makes a small bucket large | 182; 707 | 8.1 | |
| B, spliced, and a displaced home prefers wide links | 210; 896 | 7.6 | 888 and 7.4 without that preference |
| B, but each bucket rests by itself, the longer the smaller it is | 232; 902 | 7.3 | **kept**: 853 at 60 s, with half the probes and searches |

We chose the last, since the only traffic of a quiet ingress counts as large, and hardly rests.
On seed 2647, which leaves enough capacity, B with splicing took the segments from 552 to 443 and the loss from 1.44% to 1.46%.

**What bounds it.** About 450 segments a router carry traffic at the end of seed 8, and 300 on seed 2647. Spare links carry 1.4 Mbit/s, so some 30,000 buckets must take a way of their own, and each has about three segments that no other route shares.
Every variant that moved fewer of them lost more.

**The cost.** A small bucket that has found other ways overloaded can take a minute to find room that comes free.

## Small meshes

With the rests and A in meshes of every size, `fuzz-85` and `two-attackers-that-reset` each broke "no excuse is free" on seed 3: a stream lost over 60% through an attacker, beside a far better way.
Both remained without the [spreading of the rescued](../bugs/fixed/bunched-victim.md), and both went without these two rules. So traffic with a suspect never rests, and all of this page applies only above 64 routers.
Thirty random scenarios give the same records as before.

[To count every egress](doubts-every-egress.patch) added a third such failure to `two-attackers-that-reset`, as it had [before](doubts.md). It stays out.

## Large flows

- `site-lost` left a flow that was a tenth too large for every link, and lost that much. A rescued flow is now split from a loss of 2.5%.
- Its loss then fell to nothing, until in second 87 all eight parts took one route again with no logged move, and lost half. We infer that a cleared suspect made its home shorter: a home that was wider than each part's way needed no probe. It now does.
- In one run of `excuses` a flow lost a fifth at a suspected queue, and stayed whole for 3 s more, as the suspicion was only a guess. `bypass_s` was 9.7, against a limit of 10. A guess now splits a flow that loses a tenth.

## In the simulator

One run each, as one takes an hour of CPU. **The gain in segments is far smaller than the model's,** and we did not trace why. The model has no suspects, whose traffic does not rest, and it forgets a segment after 25 s.

| | segments a router at the end | lost, % | limits |
|---|---|---|---|
| `harrowgate`, seed 8 | 1,107 in second 75; before, 1,256 in second 42 | 6.7; before, 6.3 in queues by second 42 | misses `control_share`, with 0.64% against 0.5%. That was before idle links slept |
| `site-lost`, seed 14 | 1,305 | 6.2 | holds, with a `settled_loss` of 0.7% where it was 26%. `outage_s` is at its limit |
| `excuses`, seed 4 | 357; before, 422 | 1.1; before, 1.8 | holds. Cheaper control messages came between the two |

## Where the targets for full links stand

Simulated at 8def1ead, just after [held markers](held-markers.md) and [whole flows](whole-flows.md). The starving runs and `stay-home` also have [the changes to thin links](thin-queues.md).
Shorter reports and summaries have since redrawn meshes of over 64 routers, whose fresh seeds were not run again. "Fresh" seeds are 201 to 205.

| target | today | attempts, and what bounds it |
|---|---|---|
| `cascade` holds on six seeds | met. Its own seed and five fresh ones hold, with an `outage_s` of 0 or 1 against 2. The victim still loses 2 to 7% at the end | [Splitting](few-routes.md#splitting), this page and [whole flows](whole-flows.md). A flow must lose packets and hear of it before it is split. A run takes 8 minutes of CPU |
| `excuses` does | met, narrowly. All six hold, with a `bypass_s` of 2.1 to 4.2 against 10, and an `outage_s` of 1 to 3 against 3 | [thin-links](thin-links.md). A stream is twice as large as a spare link, so it loses over half until it is split. A run takes 18 minutes |
| `calm-after-storm` does | **missed:** its own seed and three fresh ones hold. Two lose 2.2 and 4.9%, against 2% | [Four attempts](doubts.md). The one that helps seems to make victims stay with two attackers that reset their links. An honest queue and a dropper look alike |
| `long-flows` does | **missed:** its own seed and four fresh ones hold. One loses 1.08%, against 1% | [doubts](doubts.md#the-rescued-were-short-of-their-third) |
| 300 segments a router, with no more loss | **missed:** 632 at the end of `harrowgate`, where it was 1,107, with 6.7% lost as before. `site-lost` has 779, from 1,305 | Those that are left carry traffic, or did within a minute. The model needs 465 for seed 8, and 310 for seed 2647: see *What bounds it* above. [One variant](whole-flows.md#stalls-make-routes-which-make-stalls) has 281 there, and loses a third more |
| 0.5% reordered with no fault | met. With the traffic of `stay-home`, at most 0.07% on GEANT (five fresh seeds) and 0.17% on Sprint (three). Each seed loses less than with `observe_only`: 1.9% against 2.4%, and 2.0% against 2.9%. In the 15 s before the attacks the worst stream had 0.48% in `harrowgate` and 0.37% in `site-lost`; their loss was not compared | A move reorders a few dozen packets. *After* the attacks half of a victim is out of order, as it [fits no safe way](whole-flows.md#what-is-left) |
| 24 of 240 starving runs fail | **missed:** 38, from 81, where 0.1.0 had 72. On 24 other seeds 34, from 84 | [thin-queues](thin-queues.md), with some twenty variants. An ideal link would leave 28, and about 12 with ideal steering too. Half of the failures are of one scenario, whose check counts on a correct router that no ingress can tell from the attacker beside it |
| a small customer loses 1% beside two surges | met, with 0.9% | [ranks](ranks.md) |
| small requests are as quick as under the kernel | met in one run | [ranks](ranks.md) |

**One table of suspicion** in place of the seven classes that remember trouble was not attempted here: see [suspicion](suspicion.md).

## Edited tests

`AVictimWhoseHubIsConvicted.SpreadsOverTheOverloadedLinksUntilItLosesNothing` now shares its scenario with a new test. Its map, seed and limit are the same.
The segments that `test_work.py` records fell from 360 to 300; the run gave 274.

**A second reader** found that stricter, as the ceiling falls with it. The old case of `lost_hub_test.cc` keeps its workload, limit and mark.
