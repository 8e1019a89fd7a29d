# rare-blackouts: blackouts that end in a reset go unpunished if they are rare

**State:** open.
**Known issue:** A router that drops everything for a second or more and then resets its link is excluded late or never, if it does so only every two minutes or less often.

**How it showed.** Row 6 of `testbed/promises/promise-check`: 4 s in every 120, on the only way, cost 3.5% and was excluded after 240 s. Two routers that reset the link between them never are.

**Cause.** Each outage is credited, and the ration of outages refills as fast as they use it.

**Tried.** A backstop was built as an experiment: the upstream end takes raw counts, and a segment that lost 1.7% of 35 s is `unstable` whatever the excuse, but for one outage in ten minutes. The second blackout was then excluded within 23 s. It was not kept: sound segments that really lose that much get the verdict too (76 in `rolling-pause`), which breaks the limits of 13 acceptance scenarios.

**What no fix can do.** The first blackout looks exactly like a link that fails, and two routers that take turns look like two that fail.

**Test.** `APairThatBlacksOutEveryTwoMinutes.IsExcludedWithinAMinuteOfTheSecondTime` is expected to fail. On seeds 1 to 6, there is no verdict in 260 s. Its scenario is `tests/hostile/open/rare-blackouts.yaml`.
