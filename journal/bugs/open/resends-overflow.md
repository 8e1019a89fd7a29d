# resends-overflow: resends at a change of the map lost packets, and made routers `congested`

**State:** partly fixed; the rest was tried and failed.
**Known issue:** When a link returns to a way that is then nearly full, the resends that keep flows in order can overflow its queue, and cost a few packets.

**How it showed.** A second reader drained a real router whose detour was 85% full. Of 11,160 packets 6 were lost, and none before [every change of way began with resends](../../decisions/handover.md). In `rolling-upgrade` 11 routers became `congested`, where 8 may.

**Cause.** Each ingress resent up to a whole queue's worth for each egress, unless its reports already called the new way full. A change of the map moves all ingresses at once, onto links of which they have no reports. And a burst that fits a queue still stands in it long enough for CoDel to drop.

**Fix.** Such resends must fit 30% of the new way for 100 ms, neither way may be known as busy, and the new one must have 20 Mbit/s. Those of a backup are as before.

| `congested` in `rolling-upgrade` | seeds 21, 101 and 102 |
|---|---|
| before there were such resends | 7, 7, 8 |
| with no check of room | 11 on seed 21 |
| room on both ways | 8, 9, 7 |
| room for four times as much | 8, 9, 9 |
| **room, and 20 Mbit/s**, so none in this scenario | 7, 7, 8 |

The scenario is near its limit either way, and three seeds are few. The 20 Mbit/s was chosen to lie above its links, and was not measured further.

**Test.** `ADrain.LosesNoPacketThoughItsDetourIsNearlyFull`, and `rolling-upgrade`.

**Cost.** [Busy and thin links reorder](busy-ways-reorder.md), as they did before. Many small ingresses on ways that are just too quiet for a note may still overflow a queue.

**Narrowed.** At first the rule held for every change of the map. `long-flows` then missed its limit on control bytes on seed 119, and `fuzz-85` broke "no excuse is free" on seed 4. Both are runs that changed their course, and were not traced: 81ef34d0 breaks that check on 1 of 200 seeds.
The rule was undone but for planned work, where the bug had shown: it holds for ten minutes after a route has moved while something was drained. So resends after other changes of the map can still overflow a queue. `ALinkThatReturns.LosesNoPacketThoughItsWayIsThenNearlyFull` loses 2 and 10 packets, and is expected to fail.

**Tried again.** Those two runs were traced, and neither failure came from resends: [a convict sent test copies](../fixed/convict-doubts-queues.md), and a starving stream crossed what its own ingress had called `lossy`.
With [the rule for every change of the map](resends-overflow.patch), `seed-91001657` broke "traffic keeps flowing" on its own seed and on 1 of 30 others, against none. Its links are offered several times what they carry, and that stream starves either way.
It loses less in all (42% against 78%) and has fewer wrong verdicts, so a sound path is left, and the check applies. The patch also makes a link's return reorder flows on busy and thin links. It was undone.
