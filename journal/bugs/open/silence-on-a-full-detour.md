# silence-on-a-full-detour: a flow on an overloaded detour gets nothing for over 700 ms

**State:** not reached.
**Known issue:** After a crash, a flow of 100 packets a second whose only detour is overloaded, so that five packets in six are dropped, gets nothing for 0.7 to 0.8 s in about one run of a hundred.

**How it showed.** `AFlowWhoseTransitRouterCrashes` began to fail on seed 18, with 800 ms against 700, after links were [shared among ingresses first](../fixed/false-victims.md).

**Cause.** On that seed the silence begins 4 s after the crash. The flow keeps its route and its class, and full queues drop some 75 of its packets in a row, nearly all on the first two links, where most are dropped at any time.
A queue draws lots among an ingress's oldest packets and knows nothing of flows, so nothing bounds such a run. The flow is not starved: it gets 15% of its packets through, and the rest of its route's traffic 16%.

| seeds 1 to 200 | 077908e | 0fbbdba6 |
|---|---|---|
| runs with a silence of 700 ms or more | 2 | 3 |
| median of the longest silence | 470 ms | 475 ms |
| later than 1 s after the crash: gaps of 300, 400 and 500 ms or more, of about 40,000 | 144, 16, 1 | 142, 23, 4 |
| packets a second that arrive | 18.1 | 17.7 |

So the limit held on the test's 24 seeds by luck. Seeds 105 and 126 miss it at both commits, by the same 765 and 750 ms, which begin with the crash. The flow now gets 2% less through; whether long gaps are more common, so few cannot show.

**Tried.** Nothing was changed. To bound a run of drops, each queue on the way would have to take turns among flows, which a stamp does not name.

**Test.** `AFlowWhoseTransitRouterCrashes`: one case bounds the median and [counts](../../decisions/seeds.md) the silences of 700 ms. The other doubles the load, tries seeds until one has such a silence, and is expected to fail.

**Cost.** None.

**Second reader.** A tester compared the test: its seeds and limits are as they were, and only the name in its mark has changed. While that mark stands, nothing bounds the longest silence.
