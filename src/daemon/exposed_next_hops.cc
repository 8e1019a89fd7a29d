#include "daemon/exposed_next_hops.h"

#include "daemon/kernel/discard_routes.h"

namespace tallymesh {
namespace {

constexpr size_t kMostNextHops = 20'000;  // two for each router of the largest mesh

}  // namespace

FrrsNextHops::FrrsNextHops(const OtherWays& known) {
  for (const auto& [next_hop, way] : known) add(next_hop);
}

void FrrsNextHops::see(const KernelChange& change) {
  if (const auto* object = std::get_if<ObjectChange>(&change)) add(object->gateway);
  if (const auto* route = std::get_if<RouteChange>(&change)) {
    for (const RouteChange::Hop& hop : route->hops) add(hop.gateway);
  }
}

void FrrsNextHops::add(const std::optional<Gateway>& gateway) {
  if (gateway && *gateway != Gateway{} && all_.size() < kMostNextHops) all_.insert(*gateway);
}

OtherWays other_ways_of(const absl::flat_hash_set<Gateway>& next_hops, const KernelRoutes& routes) {
  OtherWays ways;
  for (const Gateway& next_hop : next_hops) {
    if (const auto way = routes.longest_route_elsewhere(next_hop, DiscardRoutes::is_own)) ways[next_hop] = *way;
  }
  return ways;
}

OtherWays other_ways_shown_by(std::span<const wire::Prefix> null_routes) {
  OtherWays ways;
  for (const wire::Prefix& route : null_routes) ways[route.address] = {};
  return ways;
}

std::vector<wire::Prefix> exposed_next_hops(const OtherWays& ways, std::span<const wire::Prefix> routes,
                                            const LastResorts& last_resorts) {
  if (ways.empty()) return {};
  wire::PrefixTable<uint8_t> lengths;
  for (const wire::Prefix& route : routes) lengths.insert(route, route.length);
  std::vector<wire::Prefix> exposed;
  for (const auto& [next_hop, way] : ways) {
    const auto length = lengths.find(next_hop);
    if (!length || last_resorts.null_routed.contains(way)) continue;
    if (way.length < *length || (way.length == *length && last_resorts.ranked_lower.contains(way)))
      exposed.push_back({next_hop, 128});
  }
  return exposed;
}

}  // namespace tallymesh
