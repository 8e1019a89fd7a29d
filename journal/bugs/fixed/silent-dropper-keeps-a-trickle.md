# silent-dropper-keeps-a-trickle: a thin route stays with a silent dropper until its verdict

**State:** fixed.

**How it showed.** In random seed 91002807, and on one of five other seeds of it. A router drops 30% from 4 s on, answers nothing, and is pardoned at 20 s, before any verdict. One route loses a packet every two or three seconds, and first moves at 49 s. The verdict comes at 59 s.

**Cause.** The dropper swallows the route's reports too. Runs that are too thin to be owed one share two probes a second, and the one with most packets waiting gets each.
Busier runs fill up again within a second, so the trickle has its turn only after some 20 s, and twice a restart on its route had ended the run by then. The pardon only [puts off the verdict](../open/late-verdicts.md) that would have moved it.

**Tried.** Two orders for those probes. Both mend the bug.

| order | seeds of the scenario that fail |
|---|---|
| most packets first, as now | 7 of 18 |
| by packets times wait | 0 of 18 |
| runs that have waited 6 s first: [the patch](silent-dropper-keeps-a-trickle.patch) | 0 of 12 |

But with either, one or two cases of `ATwoFacedClock.DoesNotKeepASiteThatFollowedIt` lose 0.4 to 0.5%, against a limit of 0.2%. Its lured routers are freed by a trace, which may come later in the new order. That was not traced, and is the lead. Neither is kept.

**Fix.** A pardon [no longer puts off the verdict](../../decisions/patient-attackers.md#the-watchlist), which comes after 39 to 45 s and moves the trickle. The order of probes is unchanged.

**Test.** `seed-91002807` failed on its own seed and 20 of seeds 1 to 57. It holds on all of them, and has lost its line in `tests/sim/expected-failures.txt`.
