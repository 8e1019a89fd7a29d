# clean-way-missed: the search takes a lossy segment although a clean way exists

**State:** open.
**Known issue:** Where several `lossy` segments overlap, a route can cross one of them although a clean way exists, if that way passes through a router inside them.

**How it showed.** On a random map, beside a search by brute force. The small case has seven routers: one has two ways to the router before the egress, and both are `lossy`. The ingress takes the cheaper, and not a dearer way that is clean.
On 20,000 random maps of ten routers, with up to 4 or 25 lossy segments laid on the routes in use, that befell 6% of the egresses that had a clean way.

**Cause.** A tree has one way to each router. Where that way leads into a segment, the search is made again without one link of it, but the segments that this second search meets are not gone round in turn. Only barred ones are.

**Tried.** `find_routes_that_fit` missed no clean way on those maps, so it was made to serve each egress whose route still crosses a `lossy` segment. The test below then passes, and so do the other tests of paths and steering.
It costs milliseconds where a tree costs a tenth of one. Nothing is known against it, but it changes routes and has not been through the scenarios by itself, so it is not kept yet.
By reading, an ingress that comes to suspect the router at fault goes round it anyway.

**Test.** `Paths.LeaveTwoLossySegmentsThatMeetBeforeTheEgress` is expected to fail.
