# dropper-before-a-drained-egress: a planned restart hid a dropper for 30 s

**State:** fixed.

**Who found it.** A tester, in [the fix for a restarted egress](../open/restarted-egress-makes-suspects.md), which brought it.

**How it showed.** An egress was drained and restarted, and a router on the way to it then dropped packets of a stream of 200 a second. A clean way existed.

| the dropper is left after | with that fix | 2e3519c3 |
|---|---|---|
| a liar that drops 20%, real processes | 16.8 s | 0.1 s |
| the same, with a restart every 25 s | 49 s | 0.1 s |
| the same, with one restart and no drain | 0.1 s | 0.1 s |
| one with true counts that drops 20%, simulated | 4.7 s, and not convicted in 76 s | 0.1 s, and convicted |
| a silent one that drops all, simulated | 20 s | 3.1 s |

**Cause.** A router that is fetching the map says so by a drain, and an ingress cannot tell that from the operator's. So for 30 s it laid every loss on the way to a failure of the last link.

**Fix.** That fix is undone, so its bug is open again. That one takes very thin links, and hides no attacker.

**Test.** `ADropperOnTheWayToADrainedEgress.IsLeftAndConvictedAtOnceThoughThatHasJustRestarted`.
