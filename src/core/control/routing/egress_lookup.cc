#include "control/routing/egress_lookup.h"

#include <set>

namespace tallymesh::forward {
namespace {

// One that cannot deliver is like one that is down: its addresses are still its own.
routing::Penalty distance_of(const routing::Topology& topology, const EgressLookup::Distance& distance,
                             RouterId owner) {
  return topology.node(owner).cannot_deliver ? routing::kBarred : distance(owner);
}

}  // namespace

wire::NextHops EgressLookup::next_hops(const wire::IpHeader& header) const {
  wire::NextHops hops = host_routes_(header);
  owners_.table().prefetch(hops.empty() ? header.destination : hops.front());
  return hops;
}

// The first next hop whose owner is in reach. Only then may the destination fall to a shorter prefix.
std::optional<RouterId> EgressLookup::of(const wire::IpHeader& header, const wire::NextHops& next_hops) {
  if (revision_ != topology_.revision()) follow_certificates();
  std::optional<RouterId> egress;
  bool is_direct = next_hops.empty();
  for (const wire::Address& hop : next_hops) {
    is_direct |= hop == header.destination;
    if (is_direct && next_hops.size() == 1) break;
    if (const auto owner = owner_of(hop, /*is_gateway=*/hop != header.destination)) egress = owner;
    if (next_hops.size() > 1 && is_in_reach(egress)) return egress;
  }
  const auto heir = is_direct ? owner_or_heir_of(header.destination) : std::nullopt;
  return heir ? heir : egress;
}

// A gateway names one router, and the packets for it may be a tenant's. So neither a default route nor an aggregate
// stands in for that router, whatever has become of it.
std::optional<RouterId> EgressLookup::owner_of(const wire::Address& address, bool is_gateway) const {
  std::optional<RouterId> owner;
  const auto longest = [&](const Owners& owners) { return (owner = nearest(owners)).has_value(); };
  owners_.table().any_match(address, longest, /*with_default=*/!is_gateway);
  return owner && is_gateway && owners_.is_in_a_hole(address, *owner) ? std::nullopt : owner;
}

// By the longest prefix that has an owner in reach. A router that is down, cut off or removed thus gives up its
// prefixes, although its certificate is still known.
std::optional<RouterId> EgressLookup::owner_or_heir_of(const wire::Address& destination) const {
  const Owners* last = nullptr;
  // Nearly always there is one candidate, and then its distance is never asked.
  owners_.table().any_match(destination, [&](const Owners& owners) {
    if (last && is_in_reach(nearest(*last))) return true;
    last = &owners;
    return false;
  });
  return last ? std::optional(nearest(*last)) : std::nullopt;
}

bool EgressLookup::is_in_reach(std::optional<RouterId> router) const {
  return router && distance_of(topology_, distance_, *router) < routing::kBarred;
}

// A shorter prefix counts only where an answer would go by it too.
std::optional<RouterId> EgressLookup::other_owner(const wire::Address& source, RouterId ingress) {
  if (revision_ != topology_.revision()) follow_certificates();
  std::optional<RouterId> other;
  const auto settles = [&](const Owners& owners) {
    if (std::ranges::all_of(owners, [&](RouterId owner) { return owner != ingress && has_lost_its_claim(owner); }))
      return false;
    other = std::ranges::count(owners, ingress) == 0 ? std::optional(nearest(owners)) : std::nullopt;
    return !other || is_in_reach(other);
  };
  owners_.table().any_match(source, settles, /*with_default=*/false);
  return other;
}

std::optional<uint8_t> EgressLookup::certified_length(const wire::Address& address) {
  if (revision_ != topology_.revision()) follow_certificates();
  return owners_.table().longest_match(address);
}

// One whose certificate is not known may lie behind any router that is out of reach.
bool EgressLookup::has_left(RouterId router) {
  if (revision_ != topology_.revision()) follow_certificates();
  if (topology_.certificate(router)) return is_removed(router);
  const auto is_out_of_reach = [&](const routing::Edge& edge) { return distance_(edge.to) >= routing::kBarred; };
  for (size_t id = 0; id < topology_.size(); ++id) {
    const RouterId one = wire::router_id(id);
    if (distance_(one) < routing::kBarred && std::ranges::any_of(topology_.node(one).edges, is_out_of_reach))
      return false;
  }
  return true;
}

// One that runs with a disowned certificate is in reach until the restarts, and may have true prefixes in it too.
bool EgressLookup::has_lost_its_claim(RouterId owner) {
  const auto [answer, is_new] = claimless_.try_emplace(owner, false);
  if (is_new && distance_(owner) >= routing::kBarred)
    answer->second = is_dead_(*topology_.certificate(owner)) || is_removed(owner);
  return answer->second;
}

// Nothing takes a certificate back. But a crash leaves a router's links in its neighbours' certificates, and a removal
// does not. Several may have been removed together.
bool EgressLookup::is_removed(RouterId router) {
  const auto [answer, is_new] = removed_.try_emplace(router, false);
  if (!is_new) return answer->second;
  bool is_disowned = false;
  std::set<RouterId> seen{router};
  for (std::vector<RouterId> next{router}; !next.empty();) {
    const RouterId one = next.back();
    next.pop_back();
    if (!topology_.certificate(one) || distance_(one) < routing::kBarred) return false;
    for (const routing::Edge& edge : topology_.node(one).edges) {
      if (topology_.certificate(edge.to) && !topology_.edge(edge.to, one)) {
        is_disowned = true;
      } else if (seen.insert(edge.to).second) {
        next.push_back(edge.to);
      }
    }
  }
  return answer->second = is_disowned;
}

RouterId EgressLookup::nearest(const Owners& owners) const {
  if (owners.size() == 1) return owners.front();
  return std::ranges::min(owners, {},
                          [&](RouterId owner) { return std::pair(distance_of(topology_, distance_, owner), owner); });
}

void EgressLookup::follow_certificates() {
  revision_ = topology_.revision();
  removed_.clear();
  claimless_.clear();
  owners_.follow(topology_);
}

}  // namespace tallymesh::forward
