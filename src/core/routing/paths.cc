#include "routing/paths.h"

#include <algorithm>
#include <limits>
#include <queue>

#include "wire/packet.h"

namespace tallymesh::routing {

Avoid::Entry& Avoid::entry(RouterId router) {
  routers_.resize(std::max<size_t>(routers_.size(), number(router) + 1));
  return routers_[number(router)];
}

void Avoid::add(RouterId router, Penalty penalty) {
  Penalty& sum = entry(router).own;
  sum = std::min(kBarred, sum + penalty);
}

void Avoid::add(RouterId a, RouterId b, Penalty penalty) {
  entry(a).has_links = true;
  entry(b).has_links = true;
  Penalty& sum = links_[link_between(a, b)];
  sum = std::min(kBarred, sum + penalty);
}

Penalty Avoid::of(RouterId a, RouterId b) const {
  if (number(a) >= routers_.size() || !routers_[number(a)].has_links) return 0;
  const auto link = links_.find(link_between(a, b));
  return link == links_.end() ? 0 : link->second;
}

Penalty Avoid::of(const Route& route) const {
  Penalty sum = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    sum += of(route[hop - 1], route[hop]) + (hop > 1 ? of(route[hop - 1]) : 0);
  }
  return sum;
}

// Dijkstra's algorithm. Ties go to the lower id, so that every router and every run picks the same path.
Tree::Tree(const Topology& topology, RouterId source, const Avoid& avoid, Counters& counters,
           std::optional<RouterId> goal)
    : source_(source), previous_(topology.size(), -1) {
  ++counters.path_searches;
  if (number(source) >= topology.size()) return;
  std::vector<Penalty> distance(topology.size(), kBarred);
  std::vector<std::tuple<Penalty, RouterId, RouterId>> ties;
  using Reached = std::pair<Penalty, RouterId>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> frontier;
  frontier.emplace(distance[number(source)] = 0, source);
  while (!frontier.empty()) {
    const auto [so_far, router] = frontier.top();
    frontier.pop();
    if (so_far > distance[number(router)]) continue;
    ++reachable_;
    if (router == goal) return;
    const Penalty leaving = so_far + (router == source ? 0 : avoid.of(router));
    for (const Edge& edge : topology.node(router).edges) {
      Penalty& best = distance[number(edge.to)];
      if (!edge.up || leaving + edge.cost > best) continue;
      const Penalty offer = leaving + edge.cost + avoid.surcharge(router, edge) + avoid.of(router, edge.to);
      int32_t& previous = previous_[number(edge.to)];
      if (offer == best && previous >= 0)
        ties.emplace_back(offer, edge.to, std::max(router, wire::router_id(previous)));
      if (offer < best) frontier.emplace(offer, edge.to);
      if (offer < best || (offer == best && number(router) < previous)) {
        best = offer;
        previous = number(router);
      }
    }
  }
  for (const auto& [offer, router, other] : ties) {
    if (offer == distance[number(router)]) ties_.emplace_back(router, other);
  }
  std::ranges::sort(ties_);
}

// Each further route leaves an earlier one at a tie, and from there back to the source follows the tree.
std::vector<Route> Tree::routes_to(RouterId egress, size_t most) const {
  std::vector<Route> routes{route_to(egress)};
  if (routes[0].empty()) return {};
  for (size_t next = 0; next < routes.size(); ++next) {
    const Route known = routes[next];
    for (auto at = known.begin(); at != known.end(); ++at) {
      for (const auto& tie : std::ranges::equal_range(ties_, *at, {}, &std::pair<RouterId, RouterId>::first)) {
        Route route = route_to(tie.second);
        if (route.empty() || routes.size() == most) continue;
        route.insert(route.end(), at, known.end());
        if (route.size() <= wire::kMaxRoute && std::ranges::count(routes, route) == 0) routes.push_back(route);
      }
    }
  }
  return routes;
}

Route Tree::route_to(RouterId egress) const {
  Route route{egress};
  while (route.back() != source_) {
    const size_t last = number(route.back());
    if (last >= previous_.size() || previous_[last] < 0 || route.size() == wire::kMaxRoute) return {};
    route.push_back(wire::router_id(previous_[last]));
  }
  std::ranges::reverse(route);
  return route;
}

bool is_up(const Topology& topology, const Route& route) {
  const auto is_down = [&](RouterId a, RouterId b) { return !topology.is_up(a, b); };
  return !route.empty() && !any_hop(route, is_down);
}

uint64_t capacity_of(const Topology& topology, RouterId from, RouterId to) {
  if (!topology.certificate(from)) return 0;
  const auto& links = topology.certificate(from)->links;
  const auto link = std::ranges::find(links, to, &wire::Certificate::Link::neighbor);
  return link == links.end() ? 0 : link->capacity_bps;
}

double narrowest(const Topology& topology, const Route& route) {
  double least = std::numeric_limits<double>::infinity();
  for (size_t hop = 1; hop < route.size(); ++hop) {
    const Edge* edge = topology.edge(route[hop - 1], route[hop]);
    if (edge && edge->capacity_bps > 0) least = std::min<double>(least, edge->capacity_bps);
  }
  return least;
}

uint32_t cost_of(const Topology& topology, const Route& route) {
  uint32_t cost = 0;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    if (const Edge* edge = topology.edge(route[hop - 1], route[hop])) cost += edge->cost;
  }
  return cost;
}

}  // namespace tallymesh::routing
