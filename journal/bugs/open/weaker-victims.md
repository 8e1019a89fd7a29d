# weaker-victims: three rules protect a victim less than they did

**State:** no fault. What is left is [large-victim-stays](large-victim-stays.md).

**How it showed.** A tester read three changes of the code. None has been shown to break a promise beyond a known issue.

| the change | tried, in the simulator |
|---|---|
| A dropper that keeps a queue's order is suspected only if its victim takes under a tenth of the link; it was a third | Victims of 7, 14, 20 and 28% of the link all left after 14 s, beside one wide way or eight thin ones. A victim of over a tenth that stays is [large-victim-stays](large-victim-stays.md) |
| Above 64 routers, for 10 s after an ingress lags, a loss of up to a quarter moves nothing | Not reproduced. After its ingress had lagged, a victim of 15% left in 2.7 to 4.1 s among 70 routers, and in 2.7 to 3.9 s among 6, under three covers. Loss with no attacker was not tried |
| From 256 routers on, a swallowed thin route is missed after 6.5 s; it was 3.5 | A tester's 35 runs at 70 and 260 routers all held: bypass within 11 s, and exclusion on the only way within 24 s |

**Test.** None of its own, as nothing failed. `ADropperThatKeepsTheOrderOfAQueue.IsLeftByAVictimThatFitsNoOtherWay` is expected to fail for large-victim-stays.

**A second reader** found this page open, though no test and no known issue named it. It records a suspicion that no run bore out, and the first row's remainder has its own page.
The other two are rules of the manual, in [policy.md](../../../docs/reference/policy.md) and [limits.md](../../../docs/reference/limits.md#what-an-attacker-can-get-away-with), and each puts a move off by seconds where the promise allows a minute. That is by reading: nothing more was run.
`test_known_issues.py` now fails for such a page.
