// The search for when the best way has more routers than a route header can hold, or crosses a lossy segment. Where
// Dijkstra's algorithm keeps one way to each router, this also keeps costlier ones that have fewer hops, or have
// entered fewer segments.
#pragma once

#include <map>

#include "control/routing/paths.h"

namespace tallymesh::routing {

// Gives each egress in `routes` a route of at most wire::kMaxRoute routers that is not barred, or leaves it empty.
// It keeps fewer than 3 * wire::kMaxRoute ways to a router, and some thousands in all for the sake of segments. The
// route is the best, unless segments call for more ways than that. Even then it is as good as any that passes through
// no end of a segment, unless a segment joins the source and the egress.
void find_routes_that_fit(const Topology& topology, RouterId source, const Avoid& avoid,
                          std::map<RouterId, Route>& routes);

}  // namespace tallymesh::routing
