# wrong-server-moves-the-edges: a core that reboots with a wrong time server takes its edges along

**State:** not reached.
**Known issue:** Routers that reboot with a wrong time server move the synchronised routers that only they join, even a majority, for up to 30 s, in which all seal by that time and may ignore standing orders.

**How it showed.** A tester repeated [rebooted-core-moves-the-mesh](rebooted-core-moves-the-mesh.md) with three core hosts that were 2 h ahead, and called themselves synchronised. The six edges followed, and left an `avoid` of an hour aside.

**Cause.** The core knows the time three times over, and each edge once. An edge cannot see which time the other edges keep.

**What limits it.** The edges raise the alarm, and their hosts [take the mesh back](two-time-servers-tug.md).

**Test.** `ACoreThatRebootsWithAWrongTimeServer.DoesNotMoveItsEdges` is expected to fail. It asserts the return.
