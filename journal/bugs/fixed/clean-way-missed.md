# clean-way-missed: the search took a lossy segment although a clean way existed

**State:** fixed.

**How it showed.** On a random map, beside a search by brute force. The small case has seven routers: one has two ways to the router before the egress, and both are `lossy`. The ingress took the cheaper, and not a dearer way that is clean.
On 20,000 random maps of ten routers, with up to 4 or 25 lossy segments laid on the routes in use, that befell 6% of the egresses that had a clean way.

**Cause.** A tree has one way to each router. Where that way leads into a segment, the search is made again without one link of it, but the segments that this second search meets are not gone round in turn. Only barred ones are.

**Fix.** `find_routes_that_fit`, which keeps several ways to a router and missed no clean way on those maps, now also serves each egress whose route still crosses a `lossy` segment. Its route is taken if less is held against it.
Its work is bounded, so among thousands of segments it is only sure to find the ways that pass no end of one.

**Test.** `Paths.LeaveTwoLossySegmentsThatMeetBeforeTheEgress`, which was expected to fail.

**Cost.** One more search for each tree, while some egress is reached only through a `lossy` segment. It takes milliseconds where a tree takes a tenth of one.

**Second reader.** A tester read the change and its tests, which are as strict as before, and found no fault. It was not run on real processes.
