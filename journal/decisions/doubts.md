# Doubting a queue

## The problem

A dropper can plead that its queue overflowed, and fill its link with junk to be believed. The ingress had one rule against that: a queue that goes on dropping a
protected victim, which takes under a third of the link, is a suspect for ten minutes. That was too little and too much.

- **Too little.** In `excuses` the victim takes 57% of the dropper's link, and no other way carries half of it. It left only by its loss, after 6 to 22 s. The limit is 10.
- **Too much.** In `calm-after-storm`, with no attacker, 58 to 94 honest queues became suspects in each run. A stream went from one thin detour to the next, and suspected each.
  In one traced run of `excuses` an honest queue, where the stream took 32%, had it split eight ways before any attack began.

How much is lost cannot settle it. In `stay-home` an honest queue drops 2 to 3% of a stream in nearly every second, just as the dropper does, and that stream must not be split.

## What was chosen

1. **Queues drop in an order that the ingress knows.** Every other packet of a run is drop-eligible, by a hash of its sequence number, so nothing is added to the stamp. A dropper that picks by customer hits both kinds.
   Three drops [out of turn](../../docs/reference/policy.md#suspected-queues) make a sure suspect, at any size.
2. **Overflow alone makes only a guess**, for which no flow is split. It needs what that link passes to the victim's egress to be under a tenth of it.
3. **Copies clear either kind of suspect**, but only while its detour loses packets. So a victim still does not return while another way works.

## What each step gained

Simulated. *The cut* is `excuses` on 200 routers (three core and two edge routers of each site) at 350 packets a second.

| | time to leave the router that pleads congestion |
|---|---|
| before, at full size, on five seeds | 6 to 22 s |
| before, the cut at 1,000 packets a second, four seeds | 4.6 to 7.8 s |
| drop order, the cut, six seeds | 3.0 to 3.9 s |
| drop order, full size, own seed, first 60 s | 7.1 s, of which 2.8 went on moving eight parts one by one |
| with ranks and shared detours, full size, seed 7 | 5.4 s, for the slowest of all four attackers |

| `calm-after-storm` | seeds that miss | honest suspects in a run | `final_loss` |
|---|---|---|---|
| the old rule, and copies that clear | 4 of 4 | 58 to 94, of which 11 to 16 were cleared | 4.2% |
| a tenth in place of a third, for one egress | 4 of 6 | 45 to 68 | 2.6% |
| that, with ranks and shared detours | 6 of 8 | 48 to 105 | 3.2% |
| that, and no guess at all | 2 of 6 | | 1.1% |
| that, and guesses that count every egress (with a stricter limit on the link's load, not kept) | 2 of 6 | 8, half of them guesses | 1.3% |
| guesses that count every egress, and steering [returns to a thinner home by probes](few-routes.md) | 1 of 6 | | 1.3% |

The last three rows were run mostly on seeds that had missed before. **Copies were the first idea, and gained the least:** most false victims are thin, so a trial takes 20 s, and links that lose 1% by design seldom pass that.
The gain came from a plain mistake. A line holds an ingress's packets to every egress, and the rule counts one.

## Built, and not yet in the router

[To count every egress](doubts-every-egress.patch), as in the table. With it, `open/two-attackers-that-reset` broke "no excuse is free" on 3 of 20 seeds, and without it on none. Whether that is chance is not known.

## The rescued were short of their third

`long-flows` missed its limit on `settled_loss` on about one seed in four. Its own was among them, with 9%, and seed 116 gave 27%, where the release's worst was 8.5%.
A wrong guess was ranks within the line of the rescued: without them, three of those four runs lost just the same.
Another was that too many customers are rescued: [ending those that were not aimed at](doubts-aimed-at.patch) left seed 116 exactly as it was.

A print of the queue showed the cause. The victim needed a seventh of the link, and weighed 1: only three shares were waiting, and the weight is half of the others that wait. The rest of the link went to ingresses that were served at once.
The rescued now weigh four times as much while their measured part is under a third. Seed 116 then loses 0.9%, and the own seed 0.3%.
That first form let a false claimant take a part for each of its lines, and failed a test. With all its ingress's traffic counted, all 20 seeds of the gate hold the limit of 1%; the worst loses 0.93%.
The rule holds only in queues of over 32 KB, which also leaves the runs of the scenarios with thin links as they were. It was not tried in shorter ones.

## What failed

- **To count only the next eligible packet** gave 65 false series in four runs of `calm-after-storm`. Both neighbours gave 6.
- **To ask for four or eight clean packets on each side** took up to 15 s to find the dropper. Its junk makes its queue really drop 12% of the victim besides. For the same reason one of two neighbours on each side is now enough.
  In 18 runs of `stay-home`, honest queues made three such drops in all, and never two in a series.
- **Thin links.** Their lines hold one or two packets, so they drop any kind, and copies added to their overload. `seed-2461364327` lost 30% in place of 22%, and 24% once the order was asked only of links over 0.6 Mbit/s and trials gave way to overload.
- **Claims that last 20 s** in place of ten minutes: 3 of 6 seeds missed, with 2.0% lost. It gives a dropper its victim back, and was not kept.
- **No guess while over f routers are `congested`** gained nothing once every egress was counted, and attackers could bring that state about.

## What it costs

A dropper that keeps the order, by dropping only eligible packets, is a full link for all that anyone can see. It was suspected if its victim took under a third of the link, and now only if it takes under a tenth, or it spares the victim's peers.
Otherwise the victim leaves by its loss, or by its [floor](floors.md): see [large-victim-stays](../bugs/open/large-victim-stays.md). Before, such a dropper could have overstated its load to the same end.

Drops now alternate with arrivals, so a router's memory of them holds more ranges. It ran out in `long-flows`: seed 105 made 4,484 traces of honest drops, and its `control_share` was 0.52% against a limit of 0.5%.
With four times the room it is 0.40%.

After a restart, a doubted queue is an ordinary suspect, which copies do not clear.

## Edited tests

| test | before | now |
|---|---|---|
| `AClaim.NamesAQueueAtOnceThatDropsAVictimAndNothingBesideIt` | the result is position 1 | the result's `position` is 1: only the type changed |
| `test_a_large_scenario_holds[excuses]` | `bypass_s` might miss its limit of 10, up to 15 | every limit must hold |

**A second reader,** by reading only: the first is the same, and the second stricter. No older test shows [what it costs](#what-it-costs): a victim that takes between a tenth and a third of the link is now less well protected than in 0.1.0.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#suspected-queues) leaves out, as they stood at `010bce74`.

- It drops *out of turn*: a packet that is not drop-eligible, while on each side one of the two nearest eligible ones, of no lower rank, arrives. It takes three such drops, 80 ms to 4 s apart, of protected packets or of traffic that takes a fifth of the link, which must carry over 0.6 Mbit/s.
- It goes on dropping protected packets, although its link's load explains no loss of a quarter, and what it passes to that egress is under a tenth of the link: under a third, if the victim loses nine times as much as the rest.
  A correct queue may do that too, so no flow is split for it.

Such a suspect can clear itself. While a detour round it loses packets, the ingress sends copies of that traffic along the old route, at up to 30% of its narrowest link. The router is cleared when it has dropped none for 4 s
and 640 of the victim's have arrived, or none for 20 s. All three figures double each time that it is doubted again. A copy that it drops ends the trial, as does a loss of 5% elsewhere, and each pause before the next is 2 s longer. An ingress runs four trials at most.

A router that is *in doubt* is shunned in the same way, and no bucket goes to one in order to shun another. Under 100 packets a second to an egress, a loss of 2% moves the traffic before it can show a victim.
So a router whose queue has worn out the patience of such a bucket is in doubt for that egress, for 10 minutes. An ingress forms one such doubt in 5 s, with a burst of eight.
The routers inside a `lossy` segment, and its author, are in doubt for every ingress and egress. So a liar draws no traffic onto itself by declaring one. A suspect that is `lossy`, or inside such a segment, stays in doubt for that egress until a day later, or its pardon.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Suspected queues":**

A router that reports overflow becomes a suspect on either of two grounds:

- It drops out of order: three times it drops a packet that is not drop-eligible, while eligible ones on both sides arrive.
- It keeps dropping protected packets that take under a tenth of its link, and its load does not explain that. If it drops the packets beside those too and the egress has no victim of an attack, the traffic only leaves it for a way that has room.

A convicted ingress suspects no queue. A correct queue can look so too. While the detour loses packets, the ingress therefore sends test copies along the old route. The router is cleared when it has dropped none for 4 s and 640 have arrived, or none for 20 s. Those figures double each time that it is suspected again. The ingress stops copying a customer other than the victim once that customer's own copies meet those figures.
