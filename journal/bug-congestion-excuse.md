# congestion-excuse: a dropper that says that it is `congested` is never excluded

**State:** open.
**Known issue:** A dropper that fills its link, feigns a slow wire where no capacity is certified, or has an accomplice next to it, and calls itself `congested` is never excluded; only victims with a better way leave it.

**How it showed.** Row 7 of `testbed/promises/promise-check`: on the only way, a router dropped 5% of a heavy customer for 72 s, and was only `congested`.

**Cause.** The account takes declared overflow off without limit, and routing does not avoid what is `congested`.

**Tried.** Experiments on GEANT with no attacker, where 1.77% of all packets are lost today. None is kept yet.

| | lost |
|---|---|
| raw loss gives `lossy` | 15.2% |
| raw loss gives `unstable` | 10.0% |
| `congested` is shunned: all traffic leaves for a way that a probe shows to have room, and stays if there is none | 1.77% |

The last is the lead. It excludes the router in effect, but gives its segments no verdict. Declaring those too had not finished a run on Sprint after 15 minutes, against 4.

Shunning was then written in full, together with new rules for [thin victims](bug-thin-victim-comes-home.md), [thin routes](bug-thin-route-stays.md), [starving victims](bug-back-to-the-excluded.md) and
[spoiled routes](bug-between-two-attackers.md). Its own tests passed. With no attacker GEANT lost 1.71 to 1.94% (before 1.71 to 1.89%), and Sprint 2.51% (before 2.12%).
It is not kept: in `long-flows` the victim lost 17% of its last 15 s, where the limit is 1% and it had lost 0.8%. Shunning may not be the cause: on later code without it (`7f2b43c`, with two changes that act only on
`lossy` and `unstable`) the victim lost 20% on that seed, and under 0.2% on seeds 101 and 102. A second reader compared the records of the first two runs:

- In both the victim is rescued onto the same route and stays protected. One link of that route is offered nearly three times its capacity, and the mesh holds about 4,500 claims at the end.
- Without the change the victim begins to lose heavily at 65 s of 70, and with it at 46 s. So the change may only hasten a crowding of protected traffic.
- Only 6 of some 3,500 logged moves give shunning as their reason, though a bucket that also loses packets gives another.
- By reading, its test for room is too kind. A link without a load note may be 70% full and is taken for 35%, so a large bucket can overfill it.

**What no fix can do.** Both ends count the same for a dropper on a full link and for a full link. So whatever excludes one excludes the other, and to leave where there is no room is the 10 to 15% above.

**Test.** `APairThatDropsAndSaysThatItIsCongested.IsExcludedWithinAMinute` is expected to fail. On seeds 1 to 6, 30% is dropped for 80 s with no exclusion. Its scenario is `tests/hostile/open/congestion-excuse.yaml`.
So is `AMeasuredWire.DoesNotExcuseTheLossOfAHeavyVictim`, for a link that is [measured](bug-uncertified-link.md).
