#include "routing/islands.h"

#include <algorithm>

namespace tallymesh::routing {
namespace {

std::vector<RouterId> joined_to(const Topology& topology, RouterId router, const IsLeftOut& is_left_out) {
  std::vector<bool> seen(topology.size());
  std::vector<RouterId> members{router};
  for (size_t next = 0; next < members.size(); ++next) {
    for (const Edge& edge : topology.node(members[next]).edges) {
      if (!edge.up || edge.to == router || seen[number(edge.to)]) continue;
      if (is_left_out && is_left_out(members[next], edge.to)) continue;
      seen[number(edge.to)] = true;
      members.push_back(edge.to);
    }
  }
  std::ranges::sort(members);
  return members;
}

}  // namespace

std::vector<link::Island> islands_of(const Topology& topology, std::span<const RouterId> routers,
                                     const IsLeftOut& is_left_out) {
  std::vector<link::Island> islands(routers.size());
  for (size_t first = 0; first < routers.size(); ++first) {
    if (islands[first].size > 0) continue;
    const std::vector<RouterId> members = joined_to(topology, routers[first], is_left_out);
    for (size_t i = first; i < routers.size(); ++i) {
      if (std::ranges::binary_search(members, routers[i])) islands[i] = {members.front(), members.size()};
    }
  }
  return islands;
}

}  // namespace tallymesh::routing
