// Which routers are joined by links that are up.
#pragma once

#include <functional>

#include "control/clock/clock_vote.h"
#include "control/routing/topology.h"

namespace tallymesh::routing {

using IsLeftOut = std::function<bool(RouterId, RouterId)>;  // of a link, which then joins nothing

// The partition of `router`, in the order of their ids.
std::vector<RouterId> joined_to(const Topology& topology, RouterId router, const IsLeftOut& is_left_out = {});

// All that certified links lead to from `router`, up or not and however far, in the order of their ids. Those at the
// edge of the map have no certificate in it.
std::vector<RouterId> certified_from(const Topology& topology, RouterId router);

// One for each of `routers`.
std::vector<link::Partition> partitions_of(const Topology& topology, std::span<const RouterId> routers,
                                           const IsLeftOut& is_left_out = {});

// A bit for each router of the segment that its failures since then say nothing against: none of its links in the
// segment has failed, but toward a router that was left in a smaller partition, as one that crashes is.
uint32_t bystanders_in(const Topology& topology, const Route& segment, Instant since);

// How long a record takes from `router` to the last one of its partition: on the wires, and in the routers beyond those
// of a short route. See long_routes.h.
Duration crossing_time(const Topology& topology, RouterId router);

// The certificates of a link's ends: their size, and how long they take to reach every router. Each fetches them whole
// before it offers them on.
size_t bytes_to_fetch(const Topology& topology, RouterId a, RouterId b);
Duration fetching_time(const Topology& topology, RouterId a, RouterId b);

// The one that most routers advertise.
Shift usual_shift(const Topology& topology);

}  // namespace tallymesh::routing
