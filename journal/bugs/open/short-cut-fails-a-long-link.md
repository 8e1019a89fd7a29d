# short-cut-fails-a-long-link: a long link no longer outlasts a short blackout

**State:** no fault.
**Limit:** A link of about 60 to 170 ms fails in a blackout of half a second, which it used to outlast. With `dead_time_ms: 50`, a wire that loses in bursts makes it `unstable` more often too.

**How it showed.** A second reader measured the cost of the fix for [long-link-one-cut](../fixed/long-link-one-cut.md) against a build without it. It is largest from 61 to about 170 ms, where links used to outlast more. Each cut below is longer than the dead time.

| one link, with no way round it | runs | before | now |
|---|---|---|---|
| 100 ms, one way cut for 0.6 s | 3, real processes | stays up, and delivers all after 0.6 s | fails each time, and delivers nothing for 1.3 s |
| 125 ms, cut for 0.55 s four times | 8, simulated | no failure | 22 failures, and 7.5% of the packets lost |
| 65 ms, `dead_time_ms: 50`, 20 packets a second, 1% wire loss in bursts of 30 | 8, real processes | 2 failures, no verdict | 9 failures, 3 `unstable` |
| the same at 65 and 100 ms | 80, simulated | 28 failures, 10 `unstable` | 80 failures, 24 `unstable` |

So with the shortest dead time, the fix makes `unstable` likelier on a wire that loses in bursts. A link of 5 ms gets that verdict still more often there, with or without the fix. With `dead_time_ms: 100` the verdicts did not rise.
At the default, cuts of one direction for 0.7 to 0.85 s at 200 to 260 ms gave 5 verdicts in 120 simulations, where they gave 11. Simulated droppers behind links of 70 to 300 ms were excluded as soon as before, under every cover.

**Cause.** By reading, that fix: once a receipt is overdue, the neighbour's hellos no longer count as answers.

**Why the fix stays.** Without it, one cut of such a link gives a sound segment `unstable` or `lossy` at the default settings, for up to ten minutes.

**Test.** `AShortCutOfOneWayOfALongLink.DoesNotFailIt` is expected to fail.

**The argument, checked.** It is no fault. The test cuts the link for 0.6 s, and its round trip and dead time come to 0.45 s. Promise 32 wants such a link to go down, and the 1.3 s without delivery are within the 3 s of promise 20.
A link that keeps failing is `unstable` by the same rule as a short one, and that blames nobody. That a long link once outlasted more was never promised.
The expected failure first asserts that there is no verdict, and no loss from 2 s after the cut began.
