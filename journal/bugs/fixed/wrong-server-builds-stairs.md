# wrong-server-builds-stairs: hosts with a wrong time server slewed apart, until packets expired

**State:** fixed.

**How it showed.** A tester stepped 18 synchronised hosts of a line of 20 by 18 s. After 11 minutes every packet from end to end was lost, with no alarm.

**Cause.** The slew toward the host's clock bounded each link's difference, and not their sum.

**Fix.** A clock that is over 2 s from its host's slews that way only behind a neighbour, so it raises no stairs. There is an alarm, and if most hosts are that far off, [the mesh steps](../../decisions/knowing-the-time.md), which [loses nothing](step-loses-packets.md).

**The rest.** At first that began at 2 s, and mended the tester's case of 18 s. But a mesh could then mend a small error only by [a step, which loses packets](step-loses-packets.md), so that part was undone. The loss is that of [clock-stairs](clock-stairs.md), and ended with it.

**Test.** `ALongLineWithAWrongTimeServer.DeliversIfThatIsFarOff` fails with the fix switched off. `DeliversIfThatHasDriftedAway` failed until packets were [dated](../../decisions/dates.md).

**Cost.** That of [dates](../../decisions/dates.md#cost).
