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

class RouteSet {
 public:
  void add(const Prefixes& routes) {
    for (const wire::Prefix& route : routes) {
      table_.insert(route, route);
      starts_.insert(route.address);
    }
  }

  // The longest route that holds all of it.
  std::optional<wire::Prefix> around(const wire::Prefix& prefix) const {
    std::optional<wire::Prefix> found;
    table_.any_match(prefix.address, [&](const wire::Prefix& route) {
      if (route.length <= prefix.length) found = route;
      return found.has_value();
    });
    return found;
  }

  // By one route, or by several together.
  bool covers(const wire::Prefix& prefix) const {
    if (around(prefix)) return true;
    if (!starts_.contains(prefix.address) || prefix.length == 8 * prefix.address.size()) return false;
    const auto [low, high] = halves_of(prefix);
    return covers(low) && covers(high);
  }

 private:
  wire::PrefixTable<wire::Prefix> table_;
  std::set<wire::Address> starts_;
};

// A router with no routes at all leaves them to its host.
std::vector<std::string> find_uncovered(const std::vector<MeshRouter>& routers) {
  std::vector<std::pair<std::string_view, RouteSet>> reaches;
  for (const MeshRouter& router : routers) {
    if (!router.names_routes || router.config.tun.empty() || router.config.routes.empty()) continue;
    RouteSet& reach = reaches.emplace_back(router.terms.name, RouteSet()).second;
    reach.add(router.config.routes);
    reach.add(certified_to(router));
  }
  std::vector<std::string> uncovered;
  for (const MeshRouter& owner : routers) {
    for (const wire::Prefix& prefix : certified_to(owner)) {
      const auto lacks_it = [&](const auto& reach) { return !reach.second.covers(prefix); };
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
    RouteSet routes;
    routes.add(router.config.routes);
    for (const wire::Prefix& own : certified_to(router)) {
      const auto route = routes.around(own);
      if (!route || is_default_route(*route)) continue;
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
