# Wilful harm is not forgotten

**These rules are not in the product.** They were merged and undone: with them `fuzz-62` starved a stream on three of its 20 seeds, which the marginal tests do not allow, and without them on none. Their author had seen 3 of 36 against 1.
[The patch](wilful-harm.patch) has them, with their tests. The rest of this page describes the patched code.

## The problem

Traffic that starved on a clean way went back to its suspects after a pause, with no evidence that they had stopped. A review proposed that a victim never return while any clean way is up.

But most suspects come from ordinary faults: a bad wire, a stall, a link that fails twice. With no attacker, customers must fare no worse than before, and such a bar would starve them beside a router that is sound again.

## The decision

Bar the return only after harm that no fault causes: packets that were altered, forged, doubled or reordered, or a contradiction in our own trace. A verdict of blame on the route ends that, as it says where the culprit is.
[The policy](../../docs/reference/policy.md#suspects) has the three rules. Trouble counts as wilful if the route has had such harm in the last 20 s. The mark is kept on disk with the suspects, and ends with them.

## What was tried

Simulated, on `open/two-attackers-that-reset`. The counts are small, so a difference of two or three is chance. The first five rows were experiments that applied to all harm.

| variant | seeds that fail |
|---|---|
| before | 8 of 30 |
| starving traffic never returns to a suspect of level 1 or more | 11 of 30 |
| nor to a router that was merely on the route | 5 of 30 |
| only: a spoiled route counts as a suspect | 9 of 36 |
| only: a route that has done no harm is not left for a suspect that has just done some | 5 of 36 |
| before, at the later commit of the next two rows | 11 of 36 |
| after wilful harm: no return, and no leaving of a harmless route | 6 of 36 |
| and the spoiled route counts as a suspect. **Kept** | 4 of 36 |

**A wrong guess:** that to bar the suspects would be enough. Reordering cannot be traced, so the attackers were only among the routers of a spoiled route, and those had no pause at all.

Not built: to delete the pauses and the levels from 2 on. They still serve suspects whose harm may have been a fault.

## What it costs

- A victim stays on a full detour, whatever it loses there, until the suspicion ends. That holds for all the traffic to that egress, and for the correct routers of the spoiled route too. `tally clear` ends it.
- A router that reorders a few packets can so keep traffic off the other routers of routes through itself. Before, that held only for traffic that did not starve.
- An ingress keeps up to 16 routes for each egress that has suspects. A search for that egress may be repeated for each link of such a route. Nothing is added for each packet.
