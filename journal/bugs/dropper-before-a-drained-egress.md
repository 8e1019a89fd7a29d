# dropper-before-a-drained-egress: a planned restart hides a dropper for 30 s

**State:** not reached.
**Known issue:** For 30 s after a drained egress restarts, its ingresses neither trace nor leave a dropper on the way to it, which is then only `lossy` after 5 to 20 s, and not convicted.

**Who found it.** A tester, in [the fix for a restarted egress](restarted-egress-makes-suspects.md), which brought it.

**How it showed.** An egress was drained and restarted, and a router on the way to it then dropped packets of a stream of 200 a second. A clean way existed.

| the dropper is left after | with that fix | 2e3519c3 |
|---|---|---|
| a liar that drops 20%, real processes | 16.8 s | 0.1 s |
| the same, with a restart every 25 s | 49 s | 0.1 s |
| the same, with one restart and no drain | 0.1 s | 0.1 s |
| one with true counts that drops 20%, simulated | 4.7 s, and not convicted in 76 s | 0.1 s, and convicted |
| a silent one that drops all, simulated | 20 s | 3.1 s |

**Cause.** A router that is fetching the map says so by a drain, and an ingress cannot tell that from the operator's. So for 30 s it lays every loss on the way to a failure of the last link, even one that the egress has reported.

**Test.** `ADropperOnTheWayToADrainedEgress.IsLeftAndConvictedAtOnceThoughThatHasJustRestarted` is expected to fail.
