#include "operator/route_check.h"

#include <fmt/format.h>

#include "wire/packet.h"

namespace tallymesh {
namespace {

using Prefixes = std::vector<wire::Prefix>;

Prefixes certified_to(const MeshRouter& router) { return wire::parse_prefixes(router.terms.prefixes); }

class RouteSet {
 public:
  void add(const Prefixes& routes) {
    for (const wire::Prefix& route : routes) {
      table_.insert(route, route);
      starts_.insert(route.address);
    }
  }

  // By one route, or by several together.
  bool covers(const wire::Prefix& prefix) const {
    const auto holds_it = [&](const wire::Prefix& route) { return route.length <= prefix.length; };
    if (table_.any_match(prefix.address, holds_it)) return true;
    if (!starts_.contains(prefix.address) || prefix.length == 8 * prefix.address.size()) return false;
    const auto [low, high] = halves_of(prefix);
    return covers(low) && covers(high);
  }

 private:
  wire::PrefixTable<wire::Prefix> table_;
  std::set<wire::Address> starts_;
};

// By each router's place in the mesh file, those of its neighbours.
using Adjacency = std::vector<std::vector<uint32_t>>;

Adjacency adjacency_of(const std::vector<MeshRouter>& routers) {
  std::map<std::string_view, uint32_t> places;
  for (const MeshRouter& router : routers) places.emplace(router.terms.name, places.size());
  Adjacency all(routers.size());
  for (size_t place = 0; place < routers.size(); ++place) {
    for (const auto& link : routers[place].terms.links) all[place].push_back(places.at(link.name));
  }
  return all;
}

// Each router that can be reached, with the hops to it. The nearest come first.
std::vector<std::pair<uint32_t, size_t>> hops_from(uint32_t start, const Adjacency& neighbors) {
  std::vector<std::pair<uint32_t, size_t>> reached{{start, 0}};
  std::vector<uint8_t> is_seen(neighbors.size());
  is_seen[start] = true;
  for (size_t next = 0; next < reached.size(); ++next) {
    const auto [place, hops] = reached[next];
    for (const uint32_t neighbor : neighbors[place]) {
      if (!std::exchange(is_seen[neighbor], true)) reached.emplace_back(neighbor, hops + 1);
    }
  }
  return reached;
}

}  // namespace

// A router with no routes at all leaves them to its host.
std::vector<std::string> uncovered_prefixes(const std::vector<MeshRouter>& routers) {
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

// One search also clears the routers that are near enough to its start, as they could go by way of that.
void require_routes_that_fit(const std::filesystem::path& mesh_file, const std::vector<MeshRouter>& routers) {
  const Adjacency neighbors = adjacency_of(routers);
  std::vector<bool> is_cleared(routers.size());
  for (uint32_t from = 0; from < routers.size(); ++from) {
    if (routers[from].terms.prefixes.empty() || is_cleared[from]) continue;
    auto reached = hops_from(from, neighbors);
    std::erase_if(reached, [&](const auto& one) { return routers[one.first].terms.prefixes.empty(); });
    for (const auto& [to, hops] : reached) {
      if (hops + reached.back().second < wire::kMaxRoute) is_cleared[to] = true;
      if (hops < wire::kMaxRoute) continue;
      throw BadInput(
          mesh_file, routers[from].line,
          fmt::format(
              "the shortest way from {} to {} has {} routers, and a route holds {}; add a link that shortens it",
              routers[from].terms.name, routers[to].terms.name, hops + 1, wire::kMaxRoute));
    }
  }
}

}  // namespace tallymesh
