#include "operator/mesh_routes.h"

#include <algorithm>

namespace tallymesh {
namespace {

// A router's own prefixes are reached by its host's routes, which a route into the mesh might outbid. But so might the
// parts of a default route, of one that holds a neighbour's address, or those round a single address, which is as a
// rule the host's own: these stay whole.
void route_around(std::span<const wire::Prefix> own, const std::map<std::string, Endpoint>& neighbors,
                  const wire::Prefix& prefix, std::vector<wire::Prefix>& routes) {
  if (std::ranges::count(own, prefix) > 0) return;
  const auto holds = [&](const wire::Address& address) {
    return wire::is_ipv4(address) == wire::is_ipv4(prefix.address) &&
           wire::Prefix::covering(address, prefix.length) == prefix;
  };
  const auto is_inside = [&](const wire::Prefix& one) {
    return one.length > prefix.length && one.length < 128 && holds(one.address);
  };
  const auto is_reached_there = [&](const auto& neighbor) { return holds(neighbor.second.address); };
  if (is_default_route(prefix) || std::ranges::none_of(own, is_inside) ||
      std::ranges::any_of(neighbors, is_reached_there))
    return routes.push_back(prefix);
  for (const wire::Prefix& half : halves_of(prefix)) route_around(own, neighbors, half, routes);
}

}  // namespace

std::vector<wire::Prefix> routes_into_mesh(std::span<const wire::Prefix> certified, std::span<const wire::Prefix> own,
                                           const std::map<std::string, Endpoint>& neighbors) {
  std::vector<wire::Prefix> routes;
  routes.reserve(certified.size());
  for (const wire::Prefix& prefix : certified) route_around(own, neighbors, prefix, routes);
  return routes;
}

}  // namespace tallymesh
