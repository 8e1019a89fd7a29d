# young-host-skips-the-pause: just after its host's boot, an ingress went straight back to a suspect

**State:** fixed.

**How it showed.** A tester harmed traffic within 20 s of the start of its ingress's kernel. The detour was thin, and the traffic was back after 1.2 s, and not 12.

**Cause.** "Never paused" was the monotonic clock's zero. So the first harm counted as a relapse, and its pause was four times nothing. A bucket that had never come home had the same mistake.

**Fix.** An `Instant` that was not set is [never](../../decisions/never.md), and not the boot.

**Test.** `ASuspectsFirstPause.IsAsLongOnAHostThatHasJustBooted`. It fails with the fix switched off.

**Cost.** None.
