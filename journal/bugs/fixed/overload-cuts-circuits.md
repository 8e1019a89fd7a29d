# overload-cuts-circuits: routers that were short of CPU gave up sound circuits

**State:** fixed.

**How it showed.** Real routers that starved logged `circuit_down` for circuits that nobody had cut, and a sound segment became `lossy`. In the simulator, four routers in a row with 0.02 cores each
were sent 9,000 or 14,000 packets a second for 20 s, and delivered 30 to 60%:

| links | `circuit_down` in a run | runs of 20 with a `lossy` or `unstable` verdict |
|---|---|---|
| plain | | 0 |
| three circuits | 42 to 80 | 7 |
| the same, with the fix | 0 | 0 |

**Cause.** After 0.9 s without a check, a router took its neighbour to have a plain link now, and used only the first circuit. Under overload that time passes though nothing has changed.
We first guessed that a full socket drops the last checks of each round. To rotate their order gained nothing.

**Fix.** While either end lags, it waits 30 s. The price: if a link is reloaded as a plain one at one end during an overload, the other end goes on using all its circuits for that long.
At 25,000 packets a second, of which 4% arrive, a run still logs two such events, and gives no verdict.

**Test.** `ParallelCircuitsOfARouterThatIsShortOfCpu.StayUp`.
