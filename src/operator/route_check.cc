#include "operator/route_check.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

using Prefixes = std::vector<wire::Prefix>;

Prefixes certified_to(const MeshRouter& router) {
  Prefixes prefixes;
  for (const std::string& text : router.terms.prefixes) prefixes.push_back(wire::Prefix::parse(text).value());
  return prefixes;
}

bool encloses(const wire::Prefix& outer, const wire::Prefix& inner) {
  return wire::is_ipv4(outer.address) == wire::is_ipv4(inner.address) && outer.length <= inner.length &&
         wire::Prefix::covering(inner.address, outer.length) == outer;
}

// By one of them, or by several together.
bool is_covered(const wire::Prefix& prefix, const Prefixes& routes) {
  Prefixes inside;
  for (const wire::Prefix& route : routes) {
    if (encloses(route, prefix)) return true;
    if (encloses(prefix, route)) inside.push_back(route);
  }
  if (inside.empty()) return false;
  const auto [low, high] = halves_of(prefix);
  return is_covered(low, inside) && is_covered(high, inside);
}

// A router with no routes at all leaves them to its host.
std::vector<std::string> find_uncovered(const std::vector<MeshRouter>& routers) {
  std::vector<std::pair<std::string_view, Prefixes>> reaches;
  for (const MeshRouter& router : routers) {
    if (!router.names_routes || router.config.tun.empty() || router.config.routes.empty()) continue;
    Prefixes& reach = reaches.emplace_back(router.terms.name, router.config.routes).second;
    std::ranges::copy(certified_to(router), std::back_inserter(reach));
  }
  std::vector<std::string> uncovered;
  for (const MeshRouter& owner : routers) {
    for (const wire::Prefix& prefix : certified_to(owner)) {
      const auto lacks_it = [&](const auto& reach) { return !is_covered(prefix, reach.second); };
      const auto first = std::ranges::find_if(reaches, lacks_it);
      if (first == reaches.end()) continue;
      const auto more = std::count_if(first + 1, reaches.end(), lacks_it);
      uncovered.push_back(fmt::format("{} of {} at {}{}", to_text(prefix), owner.terms.name, first->first,
                                      more > 0 ? fmt::format(" and {} more", more) : ""));
    }
  }
  return uncovered;
}

// The host's own default route beats one into the mesh.
std::vector<std::string> find_swallowed(const std::vector<MeshRouter>& routers) {
  std::vector<std::string> swallowed;
  for (const MeshRouter& router : routers) {
    if (router.names_routes) continue;
    for (const wire::Prefix& own : certified_to(router)) {
      const auto swallows = [&](const wire::Prefix& route) { return encloses(route, own) && !is_default_route(route); };
      const auto route = std::ranges::find_if(router.config.routes, swallows);
      if (route == router.config.routes.end()) continue;
      swallowed.push_back(fmt::format("{} in {} at {}", to_text(own), to_text(*route), router.terms.name));
    }
  }
  return swallowed;
}

}  // namespace

RouteWarnings check_mesh_routes(const std::vector<MeshRouter>& routers) {
  return {find_uncovered(routers), find_swallowed(routers)};
}

}  // namespace tallymesh
