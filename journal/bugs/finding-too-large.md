# finding-too-large: a router is not convicted if that takes more accusations than a link carries

**State:** not reached.
**Known issue:** If a conviction needs over 132 accusations that together pass 896 KiB, or any that pass 24 MiB, the router is not convicted: its links and segments stay accused, and an alarm names it.

**How it showed.** A tester planted 136 accusations in seven processes with `f` = 15: one for each two of a router's 17 neighbours, so that all are needed.
With small certificates it was convicted. With certificates of 3 kB it was not, and no alarm was raised. It is what remains of [many-prefixes-prevent-a-conviction](many-prefixes-prevent-a-conviction.md).

**Cause.** `RecordPieces::can_carry` has room for `f` + 1 witnesses that share no router. Where their segments overlap, far more accusations may be needed.

**What was done.** Each router now raises an alarm, which is no fix. A higher limit would only move the edge, and let a neighbour keep a router busy for longer.
A fix needs findings that refer to their accusations, and do not hold them. That was not tried.

**Test.** `AConvictionThatNeedsMoreAccusationsThanALinkCarries` demands the alarm, and is expected to fail on the conviction.
