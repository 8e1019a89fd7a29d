# rare-blackouts: blackouts that end in a reset go unpunished if they are rare

**State:** partly fixed; the rest is impossible.
**Known issue:** A router that drops everything for a second or more and then resets a link gets no verdict, if it does so less often than every ten minutes on that link.

**How it showed.** Row 6 of `testbed/promises/promise-check`: 4 s in every 120, on the only way, cost 3.5% and was excluded after 240 s. Two routers that reset the link between them never are.

**Cause.** Each outage is credited, and the ration of outages refills as fast as they use it.

**Tried.** A backstop that spared one outage in ten minutes excluded the second blackout within 23 s, and gave 76 verdicts on sound segments in `rolling-pause`.
A second attempt spared the first outage of each set of links, so that a rolling restart repeats none. In 150 random runs without attackers it gave 77 verdicts on segments that get none without it. Neither was kept.

**What no fix can do.** In one world the link between x and y is cut twice, two minutes apart, and each time that takes a second to notice. In the other x drops for that second and resets the link. Every correct router sees the same.
Promise 1 calls the first only a failed link. Any ration has a pace just within it, and a smaller one only moves the verdict to links that really fail.

**Test.** `APairThatBlacksOutEveryTwoMinutes.IsExcludedWithinAMinuteOfTheSecondTime` is expected to fail. Its scenario is `tests/hostile/open/rare-blackouts.yaml`.

**Second reader.** A tester finds the argument sound for promise 2 to its letter: one second in 30 is over 2%, it looks like a cut, and no finite memory catches every pace.
It does not show that the test's own demand cannot be met. A link that fails twice may be called `unstable`, so to exclude the second blackout after 125 s is a choice, and its price is the verdicts under **Tried**.

## Remembered outages

**Fix.** A judge [remembers for ten minutes what each link's outages have cost](../../decisions/patient-attackers.md). The pair is `unstable` 22 s after its second blackout, and a router on the only way about 2 s into its second.

**Test.** `APairThatBlacksOutEveryTwoMinutes` has lost its mark, and `ARouterOnTheOnlyWay` plays row 6. `APairThatBlacksOutEveryElevenMinutes` is expected to fail: the argument above holds for any memory.
