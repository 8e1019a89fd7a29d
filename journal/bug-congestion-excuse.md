# congestion-excuse: a dropper that says that it is `congested` is never excluded

**State:** open.
**Known issue:** A dropper that fills its link, or has an accomplice next to it, and calls itself `congested` is never excluded; only victims with a better way leave it.

**How it showed.** Row 7 of `testbed/promises/promise-check`: on the only way, a router dropped 5% of a heavy customer for 72 s, and was only `congested`.

**Cause.** The account takes declared overflow off without limit, and routing does not avoid what is `congested`.

**Tried.** Experiments on GEANT with no attacker, where 1.77% of all packets are lost today. None is kept yet.

| | lost |
|---|---|
| raw loss gives `lossy` | 15.2% |
| raw loss gives `unstable` | 10.0% |
| `congested` is shunned: all traffic leaves for a way that a probe shows to have room, and stays if there is none | 1.77% |

The last is the lead. It excludes the router in effect, but gives its segments no verdict. Declaring those too had not finished a run on Sprint after 15 minutes, against 4.

**What no fix can do.** Both ends count the same for a dropper on a full link and for a full link. So whatever excludes one excludes the other, and to leave where there is no room is the 10 to 15% above.

**Test.** `APairThatDropsAndSaysThatItIsCongested.IsExcludedWithinAMinute` is expected to fail. On seeds 1 to 6, 30% is dropped for 80 s with no exclusion. Its scenario is `tests/hostile/open/congestion-excuse.yaml`.
