# cheapest-way-too-long: all is lost if the cheapest way is too long, though a short one exists

**State:** fixed.

**How it showed.** With no attacker and no fault: a cheap chain of 42 routers, beside a dear way of three. With 40 it holds.

**Cause.** `Tree::route_to` gave no route if the cheapest was too long, and nothing looked for another.

**Fix.** A tree in which some best way is too long makes one more search, for all such egresses at once (`routing/paths_that_fit`). It heeds the same
penalties, and also keeps dearer ways that have fewer hops or have entered fewer segments. It keeps fewer than 120 ways to a router. Where segments call for more,
the route may not be the very best, but the ways through unsuspected routers always have room. A tree with no such way searches as before, and nothing is drawn at random.

**Test.** `AStreamWhoseCheapestWayIsTooLong.TakesAShortOne` plays the first case, now drawn in `long_ways_test.cc`, and must also raise no alarm. `ArrivesByOneThatJustFits` loses nothing on a route of exactly 40.
`PathsThatFit.*` compare with every route that fits on 800 random maps, with barred and lossy routers, links and segments, and count searches and steps.
All fail if the tree does not make the search, but for the count of steps, which calls it directly.

**Cost.** Only where a best way is too long. On a map of 640 routers made for that, a tree took 3 ms, 6 ms with 20 lossy segments, and 23 ms with 200.
Such an egress has one home, even if several routes are as cheap.

**Second reader.** Rogues could stall the new search. On maps of 640 routers where some way is too long, 16 rogues that filled their slots made one tree take 0.1 to 0.25 s, and 3,200 segments 0.45 s, though a tree may be made every 20 ms.
A search now keeps at most 2,048 ways beside the shortest, and those trees take 7 to 29 ms, and 60 ms (`PathsThatFit.TakeLittleMoreWork...` failed before). In one of 20 trees, with 3,200 segments, that left two more egresses on a lossy route.
The two new scenarios have the map, seed and limit of the old one, excuse no check, and fail without the search. The lossy route that the older search can take is [clean-way-missed](clean-way-missed.md).
Another reader went over that bound, by reading only: the shortest way and the shortest clear one never count against it, so what the header promises of them still holds.
