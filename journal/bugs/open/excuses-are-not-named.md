# excuses-are-not-named: a dropper that imitates a fault is bypassed, but not named

**State:** impossible.
**Known issue:** A dropper that blames its wire or keeps silent is bypassed and its segments become `lossy`, but it is never convicted.

**How it showed.** Row 8 of `testbed/promises/promise-check`, in the play `excuses`.

**Cause.** It signs nothing that a correct router could not have signed.

**Why no fix is possible.** Take a correct router whose wire really loses those packets, or whose messages are really lost. Every other router sees just what it sees with the attacker. Whatever convicts one convicts the other, and promise 1 forbids that. See [imitation](../../replaced/imitation.md).

**Test.** `ADropperThatBlamesItsWire.IsNamedWithinAMinute` is expected to fail. On seeds 1 to 6, it is excluded within the minute, and never convicted. Its scenario is `tests/hostile/open/excuses-are-not-named.yaml`.
