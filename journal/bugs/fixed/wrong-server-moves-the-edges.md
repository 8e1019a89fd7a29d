# wrong-server-moves-the-edges: a core that reboots with a wrong time server takes its edges along

**State:** fixed.

**How it showed.** A tester repeated [rebooted-core-moves-the-mesh](rebooted-core-moves-the-mesh.md) with three core hosts that were 2 h ahead, and called themselves synchronised. The six edges followed, and left an `avoid` of an hour aside.

**Cause.** The core knew the time three times over, and each edge once. An edge could not see which time the other edges kept.

**Fix.** A router whose host is synchronised advertises a neighbour that keeps another time, and by how much. All that dissent alike from one partition count together in the vote, on both sides, if they are more than `f`.
So the edges stay, and the core steps. A core that has more synchronised hosts than its edges still wins: nothing shows which server is right.

**Test.** `ACoreThatRebootsWithAWrongTimeServer.DoesNotMoveItsEdges`.

**Cost.** Two advertisements by each synchronised neighbour of a running router with a wrong clock, at most every 4 s.
