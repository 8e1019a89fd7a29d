// A site that loses power has some 200 links to others, and the idle ones are given up last. Until then each search
// would find yet another way through it. So the site, as the certificates name it, is a shared risk.
//
// Two liars can make any site look dark. So only traffic whose own route has failed may keep off one. See
// journal/decisions/dark-sites.md.
#pragma once

#include "control/routing/topology.h"

namespace tallymesh::routing {

// Even an idle link has failed by then, in a storm.
inline constexpr Duration kLongestGoingDark = 6s;

// All the routers of each site that has two or more of these. They are found among the neighbours of those.
std::set<RouterId> sites_with_two_of(const Topology& topology, const std::set<RouterId>& routers);

// A router that lives tells of its own failures, and of its neighbours'. So a site is going dark if two routers have
// lately lost links to two of its own, and none of its own has spoken since.
std::set<RouterId> routers_going_dark(const Topology& topology, Instant now);

}  // namespace tallymesh::routing
