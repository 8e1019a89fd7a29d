// Which routers are joined by links that are up.
#pragma once

#include <functional>

#include "link/clock_vote.h"
#include "routing/topology.h"

namespace tallymesh::routing {

using IsLeftOut = std::function<bool(RouterId, RouterId)>;  // of a link, which then joins nothing

// The island of `router`, in the order of their ids.
std::vector<RouterId> joined_to(const Topology& topology, RouterId router, const IsLeftOut& is_left_out = {});

// One for each of `routers`.
std::vector<link::Island> islands_of(const Topology& topology, std::span<const RouterId> routers,
                                     const IsLeftOut& is_left_out = {});

// How long the wires delay a flood from `router` to the last one of its island. A link is no slower than either end
// says, so a liar cannot slow one that it is not an end of.
Duration crossing_time(const Topology& topology, RouterId router);

}  // namespace tallymesh::routing
