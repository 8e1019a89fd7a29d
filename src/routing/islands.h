// Which routers are joined by links that are up, whatever the verdicts on them.
#pragma once

#include "link/clock_vote.h"
#include "routing/topology.h"

namespace tallymesh::routing {

// One for each of `routers`.
std::vector<link::Island> islands_of(const Topology& topology, std::span<const RouterId> routers);

}  // namespace tallymesh::routing
