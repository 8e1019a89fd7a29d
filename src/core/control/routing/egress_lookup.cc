#include "control/routing/egress_lookup.h"

#include <set>

namespace tallymesh::forward {

const Prefixes& EgressLookup::prefixes() {
  follow_certificates();
  return owners_;
}

// One that cannot deliver is like one that is down: its addresses are still its own. One that runs with a disowned
// certificate is in reach until the restarts, and may have true prefixes in it too.
Standing EgressLookup::standing_of(RouterId owner) {
  follow_certificates();
  const routing::Penalty distance = distance_(owner);
  if (distance >= routing::kBarred)
    return {distance, false, is_dead_(*topology_.certificate(owner)) || is_removed(owner)};
  return topology_.node(owner).cannot_deliver ? Standing{routing::kBarred, false} : Standing{distance};
}

std::vector<std::pair<RouterId, Standing>> EgressLookup::all_standings() {
  removed_.clear();  // the distances may be later than the map's revision
  std::vector<std::pair<RouterId, Standing>> all;
  for (size_t id = 0; id < topology_.size(); ++id) {
    const wire::Certificate* owner = topology_.certificate(wire::router_id(id));
    if (owner && owner->has_prefixes) all.emplace_back(owner->id, standing_of(owner->id));
  }
  return all;
}

std::optional<RouterId> EgressLookup::of(const wire::IpHeader& header) {
  return prefixes().egress_of(header.destination, host_routes_(header),
                              [this](RouterId owner) { return standing_of(owner); });
}

std::optional<uint8_t> EgressLookup::certified_length(const wire::Address& address) {
  return prefixes().table().longest_match(address);
}

// One whose certificate is not known may lie behind any router that is out of reach.
bool EgressLookup::has_left(RouterId router) {
  follow_certificates();
  if (topology_.certificate(router)) return is_removed(router);
  const auto is_out_of_reach = [&](const routing::Edge& edge) { return distance_(edge.to) >= routing::kBarred; };
  for (size_t id = 0; id < topology_.size(); ++id) {
    const RouterId one = wire::router_id(id);
    if (distance_(one) < routing::kBarred && std::ranges::any_of(topology_.node(one).edges, is_out_of_reach))
      return false;
  }
  return true;
}

// Nothing takes a certificate back. But a crash leaves a router's links in its neighbours' certificates, and a removal
// does not. Several may have been removed together. All that one walk meets share its answer.
bool EgressLookup::is_removed(RouterId router) {
  if (const auto known = removed_.find(router); known != removed_.end()) return known->second;
  bool is_disowned = false;
  std::set<RouterId> seen{router};
  for (std::vector<RouterId> next{router}; !next.empty();) {
    const RouterId one = next.back();
    next.pop_back();
    if (removed_.contains(one) || !topology_.certificate(one) || distance_(one) < routing::kBarred) {
      is_disowned = false;
      break;
    }
    for (const routing::Edge& edge : topology_.node(one).edges) {
      if (topology_.certificate(edge.to) && !topology_.edge(edge.to, one)) {
        is_disowned = true;
      } else if (seen.insert(edge.to).second) {
        next.push_back(edge.to);
      }
    }
  }
  for (const RouterId one : seen) removed_[one] = is_disowned;
  return is_disowned;
}

void EgressLookup::follow_certificates() {
  if (std::exchange(revision_, topology_.revision()) == topology_.revision()) return;
  removed_.clear();
  owners_.follow(topology_);
}

}  // namespace tallymesh::forward
