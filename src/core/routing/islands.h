// Which routers are joined by links that are up.
#pragma once

#include "link/clock_vote.h"
#include "routing/topology.h"
#include "verdict/excluded_set.h"

namespace tallymesh::routing {

// One for each of `routers`. Links that `excluded` touches join nothing.
std::vector<link::Island> islands_of(const Topology& topology, std::span<const RouterId> routers,
                                     const verdict::ExcludedSet* excluded = nullptr);

}  // namespace tallymesh::routing
