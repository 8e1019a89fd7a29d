# starving-streams: on overloaded links a stream gets far less than its share

**State:** open.
**Known issue:** On links that are offered much more than they carry, a small customer can get well under its fair share, and sometimes under 10%, for a minute or more.

**How it showed.** In 21 random seeds, and in the pinned `seed-91970` and `seed-7007639`. On one full link a large customer got 75% of its packets through and three small ones 22%, where 49% is fair.

**Cause.** Mainly this: the largest customer is claimed as a victim, and protected. `Claims::judge` never claims customers that lose only as much as each other, however much that is. Not every seed was traced.

**Tried.** An experiment claimed any customer that loses 40%. The 21 seeds then failed 8 runs of 84 in place of 26, but `long-flows` and `one-customer` missed their limits. With two more conditions those held, and it was 22 of 84. Neither is kept.

**Test.** `SmallCustomersBesideALargeOne.GetTheirShareOfAFullLink` is expected to fail. On seeds 1 to 6, the small customers get 22%, and two thirds of their share is 33%. Pinned scenarios of this bug are in `tests/sim/expected-failures.txt`. Its scenario is `tests/hostile/open/starving-streams.yaml`.
