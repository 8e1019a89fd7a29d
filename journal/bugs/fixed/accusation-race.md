# accusation-race: a sound segment pays for an accusation that one of its routers heard first

**State:** fixed.

**How it showed.** In random seed 2005437 an inner router enforced an accusation on 16 packets that the upstream end had passed on before it heard.

**Cause.** `RouteFilter` enforces blame 0.25 to 0.5 s after it is stored. The upstream end credits only what it passes on after it has heard itself.

**Fix.** As for [barred-credit](barred-credit.md): each router enforces new blame 1 s later than the one before it on the route. On a route of over ten routers the step shrinks, to 0.25 s at forty, which is what it was.

**Test.** `AnAccusationThatReachesOneRouterBeforeItsNeighbour.CostsNoSoundSegmentAVerdict` fails without it.

**Cost.** See barred-credit.

**Second reader.** A tester had a real router drop, and another alter, 2% of a customer's packets, so that three accusations and a conviction spread within a second under traffic. No sound segment got a verdict in the next minute. The race itself was not forced there.
