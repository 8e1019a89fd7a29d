# finding-too-large: a router is not convicted if that takes more accusations than a link carries

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If a conviction needs accusations that together pass 24 MiB, or over 561 that pass 896 KiB, the router is not convicted: its links and segments stay accused, and an alarm names it.

**How it showed.** A tester planted 136 accusations in seven processes with `f` = 15: one for each two of a router's 17 neighbours, so that all are needed.
With small certificates it was convicted. With certificates of 3 kB it was not, and no alarm was raised. It is what remains of [many-prefixes-prevent-a-conviction](../fixed/many-prefixes-prevent-a-conviction.md).

**Cause.** `RecordPieces::can_carry` had room for 132 accusations, which is plenty for `f` + 1 witnesses that share no router. Where their segments overlap, far more may be needed.

**Fix.** A finding may have 561, one for every two of 34 routers. By Bollobás's theorem on set pairs, segments of three never need more to name a router that is in all of them, at any `f` that is allowed. Segments of four need at most 560 up to `f` = 13, and segments of five 495 up to `f` = 8.
Beyond the limits each router raises an alarm.

**Test.** `AConviction.IsDrawnAndCrossesALinkThoughItNeedsAnAccusationForEveryTwoNeighbours` is the tester's case, and was the expected failure. `AConvictionThatNeedsMoreAccusationsThanALinkCarries` now has 78 accusations with certificates of 120 kB. It demands the alarm, and is expected to fail on the conviction.

**Cost.** A neighbour can have a router hold 561 true accusations for a session, in the same 24 MiB. The largest such finding takes seconds, as below; one with small certificates did so before.

**Tried: no limits.** With [the patch](finding-too-large.patch) every case below is convicted, and reaches a second ledger. These are single runs at `-O1` on a busy machine:

| `f` | accusations | certificates | to take them in and convict | to check the finding |
|---|---|---|---|---|
| 20 | 231 | 3 kB | 0.4 s | 0.2 s |
| 32 | 561 | 3 kB | 2.4 s | 1.9 s |
| 20 | 231 | 120 kB | 1.3 s | 0.7 s |
| 32 | 561 | 120 kB | 4.8 s | 2.4 s |

The test process reached 2 GB, and a neighbour could send pieces without end. So it was not kept.
Findings that only refer to their accusations would save the memory, but were not built. The time would stay, as it hardly depends on the certificates' size.

A second reader checked the changed test.
