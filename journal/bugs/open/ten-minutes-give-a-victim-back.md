# ten-minutes-give-a-victim-back: a dropper that resets its links strikes again after ten minutes

**State:** not reached.
**Known issue:** A dropper that resets a link after each strike can get its victim back every ten minutes, for 2 to 28 packets.

**Found by** a tester who tried to break [the guess](../../decisions/stretches.md), in the simulator: 3 of 40 plain attacks that ran for 1,400 s. 0.4.0 does as much harm there.

**Cause.** Not traced. A timer still ends something: the probation of `unstable`, or a suspicion. Resets cut traces short, so such a router is often no suspect at all, as in [trickle-behind-resets](trickle-behind-resets.md).

**Next.** Let a link's failure under the traffic leave a stretch that only copies end.

**Test.** `AVictimOfDroppersThatResetTheirLinks.StaysAwayForOverTenMinutes` is expected to fail.
