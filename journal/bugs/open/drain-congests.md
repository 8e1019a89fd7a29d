# drain-congests: a rolling upgrade makes more routers `congested` than its scenario allows

**State:** partly fixed; the rest was not reached.
**Known issue:** In `rolling-upgrade`, 7 routers become `congested` on average, and on 3 seeds of 20 more than the 8 that it allows. Planned work should give no verdict.

**How it showed.** [A study of that limit](../../decisions/fragile-limits.md#wider-detours-round-a-drain). The suite's three seeds hold, partly by luck.

**Cause.** Every ingress takes the same detour at once. Wider detours mended some of that. The rest comes from a restart with no drain, and from traffic that leaves `congested` routers by long ways over thin links.

**To try.** Move a drained router's traffic a part at a time.

**Test.** `test_a_rolling_upgrade_keeps_to_its_limit_of_congested_routers_on_any_seed` tries seeds until one shows it, and is expected to fail.
