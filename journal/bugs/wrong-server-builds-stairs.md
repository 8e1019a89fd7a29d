# wrong-server-builds-stairs: hosts with a wrong time server slewed apart, until packets expired

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If the time server of over 15 hosts in a row drifts away slowly, their routers can follow it by 0.2 s a link, and packets along that row then expire.

**How it showed.** A tester stepped 18 synchronised hosts of a line of 20 by 18 s. After 11 minutes every packet from end to end was lost, with no alarm.

**Cause.** The slew toward the host's clock bounded each link's difference, and not their sum.

**Fix.** A clock that is over 2 s from its host's slews that way only behind a neighbour, so it raises no stairs. There is an alarm, and if most hosts are that far off, [the mesh steps](../knowing-the-time.md), which [loses nothing](step-loses-packets.md).

**What is left.** Routers that stay within 2 s of their hosts still follow them. The loss is that of [clock-stairs](clock-stairs.md), and would end with it.

**Test.** `ALongLineWithAWrongTimeServer.DeliversIfThatIsFarOff`, with 18 and 180 s. `DeliversIfThatHasDriftedAway` is expected to fail.

**Cost.** None.

**Tried last.** [Dating packets by segment](../dates.md) ends this bug, but lets invented packets hide, so it was not merged. It is the way to go on.
