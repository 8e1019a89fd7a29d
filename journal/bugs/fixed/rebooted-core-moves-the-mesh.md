# rebooted-core-moves-the-mesh: three routers that booted in 2000 took six synchronised ones with them

**State:** fixed.

**How it showed.** A tester rebooted the core of a mesh of nine with wrong clocks. Its circuits came back 2 s later. All stepped back 27 years, stayed there after NTP had set every host, and took no more orders.

**Cause.** Without the core each edge was an island of one, and the vote counted only the size of islands.

**Fix.** It first counts the routers that [know the time](../../decisions/knowing-the-time.md), wherever they are. To tell them from liars takes [more than `f`](../open/few-know-the-time.md).

**Test.** `HostsThatBootWithAWrongTime.DoNotMoveEdgesThatHaveRunOn` and `DoNotMoveThemInAMeshWithoutNtp`. They fail with the fix switched off. `ClockVote.OfAnyTwoPartitionsJustOneGivesWay` goes through all small pairs.

**Cost.** See that page.

**Second reader.** No test was edited. A core whose wrong clocks call themselves synchronised [still moves the edges](wrong-server-moves-the-edges.md) for a while.
