# accusation-race: a sound segment pays for an accusation that one of its routers heard first

**State:** open.
**Known issue:** If a new accusation reaches a router about 0.3 s before its neighbour, a sound segment through both can become `unstable` or `lossy`.

**How it showed.** In random seed 2005437 an inner router enforced an accusation on 16 packets that the upstream end had passed on before it heard.

**Cause.** `RouteFilter` enforces blame 0.25 to 0.5 s after it is stored. The upstream end credits only what it passes on after it has heard itself.

**Tried.** Not yet attempted. The lead: when a route becomes barred, credit what was sent on it in the last half second.

**Test.** `AnAccusationThatReachesOneRouterBeforeItsNeighbour.CostsNoSoundSegmentAVerdict` is expected to fail. On seeds 1 to 6, a segment of three correct routers, with a link of 300 ms, becomes `unstable`.
