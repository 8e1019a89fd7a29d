// What a router counts on its map, alike in its status and in what it signs for an operator's answer.
#pragma once

#include "control/ledger/excluded_set.h"
#include "control/routing/partitions.h"

namespace tallymesh {

// Without convicts. After a start behind a cut the map ends there, and sync/mesh_size.h gives the size.
inline size_t routers_in_mesh(const routing::Topology& topology, const verdict::ExcludedSet& excluded, RouterId self,
                              size_t certified_size) {
  const std::vector<RouterId> known = routing::certified_from(topology, self);
  const bool is_whole = std::ranges::all_of(known, [&](RouterId one) { return topology.certificate(one) != nullptr; });
  const size_t convicts = std::ranges::count_if(known, [&](RouterId one) { return excluded.is_convicted(one); });
  return std::max<size_t>(known.size(), is_whole ? 0 : certified_size) - convicts;
}

// Each once. A router that was removed still has its links in its last certificate, and those are left out.
template <typename Visit>
void for_each_link(const routing::Topology& topology, Visit visit) {
  for (size_t id = 0; id < topology.size(); ++id) {
    const RouterId router = wire::router_id(id);
    for (const routing::Edge& edge : topology.node(router).edges) {
      if (!topology.certificate(edge.to) || (router < edge.to && topology.edge(edge.to, router))) visit(router, edge);
    }
  }
}

}  // namespace tallymesh
