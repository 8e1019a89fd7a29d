# A third of the cores that the load needs

**The problem.** As 640 processes on 12 cores, 139 sound things got verdicts, 101 routers stopped sealing, and an attacker was never named.
We had put that down to work that does not fall with the load, and thought it more than 12 cores by itself.

**The method.** `bench/costs.py --sites 7` on two cores, which is as crowded, with other work on the machine's other cores. Every run is here.

## What happened

The smallest edge routers got 0.6% of a core, where the mean was 1.8%, and stood still for up to 4 s at a time. No transit router stood still at all.
The lab shares the cores by each router's expected load. But most of a large ingress's load is shed, and none of a small one's hellos, summaries and floods can be.

- **Every sound verdict** came from the rule of nine summaries running. An ingress counts a packet, stands still before it has left, and the next router finds it expired. Or packets expire in a stalled egress.
  A losing segment also sends four times the summaries, so those routers' signatures rose fivefold.
- **Sealing** stops because a router that stood still for 0.5 s waits some 5 s before it seals again. That is right: it cannot know what it has missed.
- **Naming** needs the victim's ingress, which was one of them.

## What was tried

| | seed | sound things with a verdict | not sealing | excluded, s | named, s | packets/s a router |
|---|---|---|---|---|---|---|
| as it was | 2647 | 67 | 39 | 5.2 | 52 | 3,980 |
| a judge passes over loss while it stood still itself | 2647 | 11, all with a stalled far end | 21 | 7.3 | never | 4,700 |
| equal shares for all | 2647 | 0 | 0 | 7.7 | 7.7 | 3,810 |
| equal shares for ingresses, three times that for the rest | 2647 | 0 | 0 | 1.0 | 2.6 | 3,610 |
| **shares by the load that can be carried, and loss passed over while either end stood still** | 2647 | 0 | 0 | 1.2 | 2.8 | 4,160 |
| the same | 8 | 0 | 0 | 2.2 | 3.1 | 3,790 |

**The decision** is the bold row. Most of the gain is the lab's, and none of a real mesh's: there each router has a processor of its own. With cores enough for the load, the shares are as they were.
Four fifths of all packets are shed. That seemed to be two thirds before, as a router that stands still is offered fewer.

The rule is the router's. Both ends of a segment are trusted with its counts, so either may say that it stood still, and the dropper between them has no say.
Such an interval neither counts toward the nine nor breaks their run. The price: amid a shortage, a segment with an end that keeps standing still catches no dropper that contradicts nobody.

**Argued, and not built.** Routers could shed, or lengthen their turns, when their neighbours stall. But a router cannot see who shares its core, and `f` routers that act slow would then cost others' customers their packets.
Stalls of a router *inside* a segment still earn a verdict after 45 s, since a dropper can stall too: see [collapse-at-640](../bugs/open/collapse-at-640.md).

## Accused, and never named

In a run of all 640 on 32 cores, the router that altered packets was accused once, and no more. Its victim's ingress had counted no altered packet, and 636 with no report.
The ingress's own queue had been overflowing, and each gap spends one of a run's early reports. The egress traced the first forgery itself, the route was barred 0.2 s later, and reports on a barred route are refused.
So the one router that could send copies never heard of an attack. That the ration was spent is our inference from those records.

Now a run's first forged or doubled packet is reported whatever the ration. `AForgery.IsReportedAtOnceThoughGapsHaveUsedUpTheReportsButOnlyTheFirstTime` has the rule.

## A second reader

`stood_still` affects only the rule of nine summaries. A judge that is not short of CPU debits the loss whatever the far end says (`ThatIsNotShortOfCpuForgivesNothing...`), and the router in between cannot set it.
So a dropper hides only as [lagging-judge](../bugs/open/lagging-judge.md) says. One standstill of an end in every interval is enough for that, however much is dropped.

The bold row is another test than the first, as the lab no longer starves anybody. It does not show that starved routers fare better: the rule for either end was not run with the old shares.
